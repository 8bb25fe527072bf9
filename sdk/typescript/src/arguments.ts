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

/** Lists the enumerable fields and the getters of value, including inherited ones. */
export function listFieldNames(value: object): string[] {
  const names = [];
  for (let holder = value; holder && holder !== Object.prototype; holder = Object.getPrototypeOf(holder)) {
    for (const [name, { enumerable, get }] of Object.entries(Object.getOwnPropertyDescriptors(holder))) {
      // The Object.prototype of another realm has the getter __proto__.
      if ((enumerable || get) && name !== "__proto__") names.push(name);
    }
  }
  return names;
}

/**
 * Reads each field once, and returns a copy without those that are null or undefined.
 * It reads expectedNames even if value does not list them, as with a method or a Proxy.
 */
export function readObject<Fields extends object>(
  name: string,
  value: Fields,
  expectedNames: readonly string[] = [],
  isNullKept: (fieldName: string) => boolean = () => false,
): Fields {
  checkType(Object.prototype.toString.call(value) === "[object Object]", name, value, "an object");
  const names = [...new Set([...listFieldNames(value), ...expectedNames])];
  const entries = names.map((fieldName) => [fieldName, value[fieldName as keyof Fields]] as const);
  return Object.fromEntries(
    entries.filter(([fieldName, field]) => field != null || (field === null && isNullKept(fieldName))),
  ) as Fields;
}

/** Is readObject, but refuses a field that is not in expectedNames. */
export function readStrictObject<Fields extends object>(
  name: string,
  value: Fields,
  expectedNames: readonly string[],
): Fields {
  const fields = readObject(name, value, expectedNames);
  for (const fieldName of listFieldNames(value)) {
    checkArgument(expectedNames.includes(fieldName), `${name} has the unknown field ${describeName(fieldName)}`);
  }
  return fields;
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
  // An unset variable must not select the keys of another namespace.
  namespace: (name: string, value: unknown) => {
    checkArgument(
      /^[a-z0-9._-]{1,64}$/.test(readString(name, value)),
      `${name} must be 1 to 64 lower-case letters, digits, dots, hyphens and underscores`,
    );
    return value;
  },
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
export const OPTION_NAMES = Object.keys(OPTION_READERS);

/**
 * Returns a validated copy of options. null, undefined, "", empty bytes and an empty path mean that an option is
 * absent. Any other option outside supportedNames is refused: an ignored path or owner would select another wallet.
 *
 * An option that is missing from OPTION_READERS or supportedNames fails the compilation.
 */
export function readOptions<Options extends object, Name extends keyof Options & OptionName>(
  options: Options | null | undefined,
  supportedNames: readonly Name[],
): Pick<Options, Name> {
  const result: Record<string, unknown> = {};
  for (const [name, field] of Object.entries(
    options == null ? {} : readStrictObject("options", options, OPTION_NAMES),
  )) {
    const value = OPTION_READERS[name as OptionName](name, field);
    if (supportedNames.includes(name as Name)) result[name] = value;
    else {
      checkArgument(
        value === undefined || (Array.isArray(value) && value.length === 0),
        `this method does not support the option ${name}, only ${supportedNames.join(", ")}`,
      );
    }
  }
  return result as Pick<Options, Name>;
}

/** Quotes a short identifier from the caller for an error message. */
export function describeName(value: unknown): string {
  return typeof value === "string" ? JSON.stringify(value.slice(0, 64)) : describeValue(value);
}
