/**
 * Validates the arguments of the public API. Types are erased at run time, and JavaScript's
 * conversions turn a value of the wrong type into other bytes, which the cluster would sign.
 *
 * @module
 */
import { types } from "node:util";
import { DilmunError, checkArgument, describeValue } from "./errors.js";

/** Throws invalid_argument unless isValid. expected completes the phrase "name is a string, expected ...". */
export function checkType(isValid: boolean, name: string, value: unknown, expected: string): asserts isValid {
  if (!isValid) throw new DilmunError("invalid_argument", `${name} is ${describeValue(value)}, expected ${expected}`);
}

/** Returns a copy, so that the caller may reuse its buffer. It accepts values of other realms, such as Jest's. */
export function readBytes(name: string, value: unknown): Uint8Array<ArrayBuffer> {
  checkType(types.isUint8Array(value) || types.isAnyArrayBuffer(value), name, value, "a Uint8Array");
  try {
    return new Uint8Array(types.isUint8Array(value) ? value : new Uint8Array(value as ArrayBuffer));
  } catch (cause) {
    throw new DilmunError("invalid_argument", `the buffer of ${name} is detached`, { cause });
  }
}

export function readString(name: string, value: unknown): string {
  checkType(typeof value === "string", name, value, "a string");
  return value;
}

/** Returns a copy in which each hole is undefined. */
export function readArray<Item>(name: string, value: readonly Item[] | undefined): Item[] {
  checkType(Array.isArray(value), name, value, "an array");
  return Array.from(value);
}

/** Returns a copy without the fields that are null or undefined. */
export function readObject<Fields extends object>(name: string, value: Fields): Fields {
  checkType(Object.prototype.toString.call(value) === "[object Object]", name, value, "an object");
  return Object.fromEntries(Object.entries(value).filter(([, field]) => field != null)) as Fields;
}

export function readFunction(name: string, value: unknown): unknown {
  checkType(typeof value === "function", name, value, "a function");
  return value;
}

function readPrimitive(type: "number" | "boolean") {
  return (name: string, value: unknown) => {
    checkType(typeof value === type, name, value, `a ${type}`);
    return value;
  };
}

function readOptionalString(name: string, value: unknown): string | undefined {
  return readString(name, value) || undefined;
}

function readOptionalBytes(name: string, value: unknown): Uint8Array | undefined {
  const bytes = readBytes(name, value);
  return bytes.length > 0 ? bytes : undefined;
}

function readSignal(name: string, value: unknown): unknown {
  // A polyfill is no instance of the global class.
  const { addEventListener, throwIfAborted } = value as AbortSignal;
  checkType(
    typeof addEventListener === "function" && typeof throwIfAborted === "function",
    name,
    value,
    "an AbortSignal",
  );
  return value;
}

/** The reader of every option of the SDK. A name has the same type in all methods. */
const OPTION_READERS = {
  afterKeyId: readOptionalString,
  bitcoinPrefix: readOptionalString,
  group: readPrimitive("number"),
  interceptors: (name: string, value: unknown) =>
    checkArgument(
      readArray(name, value as unknown[]).length === 0,
      "interceptors is not supported, because an agent makes the attempts; wrap the client's methods instead",
    ),
  label: readOptionalString,
  merkleRoot: readOptionalBytes,
  newOwnerSigner: (name: string, value: unknown) => [value].flat().map((signer) => readFunction(name, signer)),
  owner: readOptionalBytes,
  ownerSigner: readFunction,
  ownerType: readOptionalString,
  pageSize: readPrimitive("number"),
  path: (name: string, value: unknown) => readArray(name, value as unknown[]),
  removeRecoveryOwner: readPrimitive("boolean"),
  requestId: readOptionalString,
  signal: readSignal,
  taproot: readPrimitive("boolean"),
  timeoutMs: readPrimitive("number"),
};
type OptionName = keyof typeof OPTION_READERS;

/**
 * Returns a validated copy of options. null, undefined, "" and empty bytes mean that an option is
 * absent. A name that no method has is refused: a misspelled owner would create a key without one.
 *
 * An option that is missing from OPTION_READERS makes the result never, which fails the compilation.
 */
export function readOptions<Options extends object>(
  options: Options | null | undefined,
): keyof Options extends OptionName ? Options : never {
  const fields = readObject("options", options ?? {}) as Record<string, unknown>;
  for (const name of Object.keys(fields)) {
    checkArgument(Object.hasOwn(OPTION_READERS, name), `options has the unknown field ${describeName(name)}`);
  }
  // Reading by name includes inherited fields and getters.
  const result: Record<string, unknown> = {};
  for (const [name, readOption] of Object.entries(OPTION_READERS)) {
    const value = (options as Record<string, unknown> | null | undefined)?.[name];
    if (value != null) result[name] = readOption(name, value);
  }
  return result as never;
}

/** Quotes a short identifier from the caller for an error message. */
export function describeName(value: unknown): string {
  return typeof value === "string" ? JSON.stringify(value.slice(0, 64)) : describeValue(value);
}
