import { fromBinary } from "@bufbuild/protobuf";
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

/** Rethrows the error of a change, with the outcome "unknown" unless the agent has given it one. */
export function markOutcomeUnknown(error: unknown): never {
  if (error instanceof DilmunError && !error.outcome) {
    error.outcome = "unknown";
    error.message += UNKNOWN_OUTCOME_NOTE;
  }
  throw error;
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Throws invalid_argument unless isValid. */
export function checkArgument(isValid: boolean, message: string): asserts isValid {
  if (!isValid) throw new DilmunError("invalid_argument", message);
}

/** Names a value for an error message. Text, objects and large bigints can hold secrets, so only their type appears. */
export function describeValue(value: unknown): string {
  if (typeof value === "bigint" && BigInt.asIntN(128, value) === value) return `${value}n`;
  if (value == null || typeof value === "number" || typeof value === "boolean") return String(value);
  return typeof value === "object" ? `of type ${value.constructor?.name ?? "Object"}` : `a ${typeof value}`;
}

export function checkRange(name: string, value: number, minimum: number, maximum: number): void {
  const isValid = Number.isInteger(value) && value >= minimum && value <= maximum;
  checkArgument(isValid, `${name} is ${describeValue(value)}, expected an integer from ${minimum} to ${maximum}`);
}

/** The agent reports "rejected" only with the attestations of 4 members, or for a malformed request. */
export function decodeErrorDetail(detail: ErrorDetail | undefined, message: string): DilmunError {
  const error = new DilmunError((detail?.code || "unavailable") as ErrorCode, message, {
    retryAfterMs: detail?.retryAfterMs,
  });
  error.outcome = (detail?.outcome as Outcome) || undefined;
  return error;
}

/** Decodes the body of an error in the Connect protocol. */
export function decodeErrorBody(status: number, body: Buffer): DilmunError {
  let error: { message?: string; details?: { type: string; value: string }[] } = {};
  try {
    error = JSON.parse(body.toString());
  } catch {
    // The status says that the agent lacks the method.
  }
  const detail = error.details?.find(({ type }) => type === ErrorDetailSchema.typeName);
  return decodeErrorDetail(
    detail && fromBinary(ErrorDetailSchema, Buffer.from(detail.value, "base64")),
    error.message ?? `the agent answered with HTTP status ${status}`,
  );
}
