import { ConnectError } from "@connectrpc/connect";
import { type ErrorDetail, ErrorDetailSchema } from "./generated/dilmun/v1/keys_pb.js";

const RETRYABLE_CODES = ["no_capacity", "no_quorum", "overloaded", "rate_limited", "unavailable"] as const;

/** The stable name of a failure. docs/api.md describes each one. */
export type ErrorCode =
  | (typeof RETRYABLE_CODES)[number]
  | "conflict"
  | "internal"
  | "invalid_argument"
  | "key_deleted"
  | "key_disabled"
  | "key_not_found"
  | "permission_denied"
  | "redirected"
  | "request_expired"
  | "unauthenticated";

/**
 * What became of a change that failed. Only "rejected" is final: the change has not taken
 * effect and never will. After "unknown" it may have taken effect, or may still do so.
 */
export type Outcome = "rejected" | "unknown";

export const QUORUM_REMEDY = "run 'dilmun status' and bring at least 4 members back";
const UNKNOWN_OUTCOME_NOTE = " (the outcome is unknown: the change may have taken effect, or may still do so)";

/** A failure with a stable code. An aborted call rejects with the reason of its signal instead. */
export class DilmunError extends Error {
  override readonly name = "DilmunError";
  /** Set if a change was sent, whatever the code. */
  outcome?: Outcome;
  /** For "overloaded", the least time to wait before the next such call, if there is an estimate. */
  readonly retryAfterMs?: number;

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions & { retryAfterMs?: number },
  ) {
    super(message, options);
    this.retryAfterMs = options?.retryAfterMs || undefined;
  }

  /** Whether the same call may succeed later. */
  get isRetryable(): boolean {
    return RETRYABLE_CODES.some((code) => code === this.code);
  }
}

/** Sets the outcome of a DilmunError, and returns error. */
export function setOutcome<Failure>(error: Failure, outcome: Outcome): Failure {
  if (error instanceof DilmunError) {
    error.outcome = outcome;
    error.message = error.message.replaceAll(UNKNOWN_OUTCOME_NOTE, "");
    if (outcome === "unknown") error.message += UNKNOWN_OUTCOME_NOTE;
  }
  return error;
}

export function getErrorCode(error: unknown): ErrorCode | undefined {
  return error instanceof DilmunError ? error.code : undefined;
}

export function getErrorMessage(error: unknown): string {
  return ConnectError.from(error).rawMessage;
}

/** Throws invalid_argument unless isValid. */
export function checkArgument(isValid: boolean, message: string): asserts isValid {
  if (!isValid) throw new DilmunError("invalid_argument", message);
}

/** Names a value for an error message. Text and objects can hold secrets, so only their type appears. */
export function describeValue(value: unknown): string {
  if (typeof value === "bigint") return `${value}n`;
  if (value == null || typeof value === "number" || typeof value === "boolean") return String(value);
  return typeof value === "object" ? `of type ${value.constructor?.name ?? "Object"}` : `a ${typeof value}`;
}

export function checkRange(name: string, value: number, minimum: number, maximum: number): void {
  const isValid = Number.isInteger(value) && value >= minimum && value <= maximum;
  checkArgument(isValid, `${name} is ${describeValue(value)}, expected an integer from ${minimum} to ${maximum}`);
}

/**
 * Returns the error that a node reported. Any other failure of an attempt, such
 * as a lost connection or an invalid response, makes that node unavailable.
 */
export function decodeError(error: unknown): DilmunError {
  const { code, retryAfterMs } = findErrorDetail(error) ?? {};
  return new DilmunError((code || "unavailable") as ErrorCode, getErrorMessage(error), { retryAfterMs });
}

export function findErrorDetail(error: unknown): ErrorDetail | undefined {
  return error instanceof ConnectError ? error.findDetails(ErrorDetailSchema)[0] : undefined;
}
