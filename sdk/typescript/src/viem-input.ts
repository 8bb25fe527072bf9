/**
 * Validates the arguments of a viem account. viem's encoders trust the types: they pad or
 * truncate a string that is not hex, and encode a missing chain ID as 0, which means every chain.
 *
 * @module
 */
import { isUint8Array } from "node:util/types";
import {
  BaseError,
  type Hex,
  type SignableMessage,
  type TransactionSerializable,
  type TypedDataDefinition,
  type TypedDataParameter,
  getTransactionType,
  getTypesForEIP712Domain,
  isAddress,
} from "viem";
import {
  checkType,
  describeName,
  listFieldNames,
  readArray,
  readBytes,
  readObject,
  readStrictObject,
  readString,
} from "./arguments.js";
import { DilmunError, checkArgument, checkRange } from "./errors.js";

const QUANTITY_FIELDS = [
  "chainId",
  "gas",
  "gasPrice",
  "maxFeePerBlobGas",
  "maxFeePerGas",
  "maxPriorityFeePerGas",
  "nonce",
  "value",
] as const;

const EIP1559_FIELDS = ["accessList", "maxFeePerGas", "maxPriorityFeePerGas"];
/** The fields that only some transaction types encode. viem omits most of them from the others without an error. */
const FIELDS_BY_TYPE = new Map([
  ["legacy", ["gasPrice"]],
  ["eip2930", ["gasPrice", "accessList"]],
  ["eip1559", EIP1559_FIELDS],
  ["eip4844", [...EIP1559_FIELDS, "blobs", "blobVersionedHashes", "maxFeePerBlobGas", "sidecars"]],
  ["eip7702", [...EIP1559_FIELDS, "authorizationList"]],
]);
const TYPE_SPECIFIC_FIELDS = [...new Set([...FIELDS_BY_TYPE.values()].flat())];
/** The names that JSON-RPC and ethers use for viem's fields. */
const FIELD_ALIASES = { input: "data", gasLimit: "gas" };
const SIGNATURE_FIELDS = ["r", "s", "v", "yParity"];
const TRANSACTION_FIELDS = ["data", "kzg", "to", "type", ...QUANTITY_FIELDS, ...TYPE_SPECIFIC_FIELDS];
/** The fields of a transaction without the replay protection of EIP-155. */
const UNPROTECTED_FIELDS = [
  "account",
  "from",
  ...TRANSACTION_FIELDS,
  ...SIGNATURE_FIELDS,
  ...Object.keys(FIELD_ALIASES),
];
const AUTHORIZATION_FIELDS = ["address", "contractAddress", "chainId", "nonce"];
const DOMAIN_FIELDS = ["name", "version", "chainId", "verifyingContract", "salt"];

/** Calls encode at once, and reports viem's refusal of a value as invalid_argument. */
export async function runEncoder<Result>(encode: () => Result): Promise<Awaited<Result>> {
  try {
    return await encode();
  } catch (cause) {
    throw cause instanceof BaseError ? new DilmunError("invalid_argument", cause.shortMessage, { cause }) : cause;
  }
}

export function readHex(name: string, value: unknown): Hex {
  const isValid = typeof value === "string" && value.length % 2 === 0 && /^0x[0-9a-fA-F]*$/.test(value);
  checkType(isValid, name, value, '"0x" and an even number of hex digits');
  return value as Hex;
}

function checkAddress(name: string, value: unknown): void {
  checkType(typeof value === "string" && isAddress(value), name, value, "an address with a valid checksum");
}

function checkQuantity(name: string, value: unknown): void {
  const isInteger = typeof value === "bigint" || Number.isSafeInteger(value);
  checkType(isInteger && (value as number) >= 0, name, value, "a bigint or a safe integer that is not negative");
}

export function readMessage(message: SignableMessage): SignableMessage {
  if (typeof message === "string") return message;
  const raw = message?.raw;
  checkType(raw != null, "message", message, "a string, or { raw } with hex or a Uint8Array");
  return { raw: typeof raw === "string" ? readHex("message.raw", raw) : readBytes("message.raw", raw) };
}

/** Validates the signed fields of an EIP-7702 authorization, and returns them. */
export function readAuthorization(
  name: string,
  authorization: { address?: Hex; contractAddress?: Hex; chainId: number; nonce: number },
) {
  const {
    contractAddress,
    address = contractAddress,
    chainId,
    nonce,
  } = readObject(name, authorization, AUTHORIZATION_FIELDS);
  const delegate = contractAddress ?? address;
  checkAddress(`${name}.address`, delegate);
  checkArgument(
    readString(`${name}.address`, address).toLowerCase() === delegate!.toLowerCase(),
    `${name}.address differs from ${name}.contractAddress`,
  );
  checkQuantity(`${name}.chainId`, chainId);
  checkQuantity(`${name}.nonce`, nonce);
  return { address: delegate!, chainId, nonce };
}

/** Returns the signature of an entry of authorizationList. viem reads a v that is no bigint as the parity 1. */
function readSignature(name: string, { r, s, v, yParity }: { r?: Hex; s?: Hex; v?: bigint; yParity?: number }) {
  for (const [fieldName, value] of Object.entries({ r, s })) {
    const isValid = typeof value === "string" && /^0x[0-9a-fA-F]{1,64}$/.test(value);
    checkType(isValid, `${name}.${fieldName}`, value, '"0x" and 1 to 64 hex digits');
  }
  if (v !== undefined) {
    checkQuantity(`${name}.v`, v);
    checkType([0, 1, 27, 28].includes(Number(v)), `${name}.v`, v, "0, 1, 27 or 28");
    yParity ??= Number(v) % 27;
  }
  checkType(yParity === 0 || yParity === 1, `${name}.yParity`, yParity, "0 or 1");
  checkArgument(v === undefined || Number(v) % 27 === yParity, `${name}.v contradicts ${name}.yParity`);
  return { r: r!, s: s!, yParity };
}

/**
 * Converts fields.chainId to a number. A legacy transaction without one is valid on every chain, so it
 * must show no attempt to name a chain: no chainId without a value, no chain and no unknown field.
 */
function readChainId(fields: TransactionSerializable & { chain?: { id?: number } }, transaction: object): void {
  if (fields.chainId === undefined) {
    const unknownName = listFieldNames(transaction).find((name) => !UNPROTECTED_FIELDS.includes(name));
    checkArgument(
      !("chainId" in transaction) && unknownName === undefined,
      `transaction.chainId has no value, but the transaction has the field ${describeName(unknownName ?? "chainId")}; set chainId`,
    );
    return;
  }
  fields.chainId = Number(fields.chainId);
  checkRange("transaction.chainId", fields.chainId, 0, Number.MAX_SAFE_INTEGER);
  if (fields.chain !== undefined)
    checkType(
      fields.chain.id === fields.chainId,
      "transaction.chain.id",
      fields.chain.id,
      `chainId, ${fields.chainId}`,
    );
}

/** Copies arrays, bytes and plain objects recursively. Other values, such as a custom serializer's instances, are shared. */
function copyValue(value: unknown, copies = new Map<unknown, object>()): unknown {
  if (isUint8Array(value)) return readBytes("a field of transaction", value);
  if (!Array.isArray(value) && (!value || Object.getPrototypeOf(value) !== Object.prototype)) return value;
  if (!copies.has(value)) {
    const copy = Array.isArray(value) ? [] : {};
    copies.set(value, copy);
    for (const [name, field] of Object.entries(value)) Reflect.set(copy, name, copyValue(field, copies));
  }
  return copies.get(value);
}

/** Returns a deep copy without null fields, from which viem would infer another transaction type. */
export function readTransaction<Transaction extends TransactionSerializable>(
  transaction: Transaction,
  hasCustomSerializer: boolean,
): Transaction {
  // A chain's own field may give null a meaning, as Tempo's feePayerSignature does.
  const isCustomField = (name: string) => hasCustomSerializer && name !== "chain" && !UNPROTECTED_FIELDS.includes(name);
  const fields = readObject("transaction", transaction, TRANSACTION_FIELDS, isCustomField);
  for (const name of QUANTITY_FIELDS) if (name in fields) checkQuantity(`transaction.${name}`, fields[name]);
  readChainId(fields, transaction);
  if (fields.to !== undefined && (fields.to as string) !== "") checkAddress("transaction.to", fields.to);
  if (fields.data !== undefined && (fields.data as string) !== "") readHex("transaction.data", fields.data);
  if (fields.accessList !== undefined) {
    fields.accessList = readArray("transaction.accessList", fields.accessList).map((entry) => {
      const { address, storageKeys } = readObject("an entry of transaction.accessList", entry, [
        "address",
        "storageKeys",
      ]);
      checkAddress("an address of transaction.accessList", address);
      const keys = readArray("storageKeys", storageKeys);
      return { address, storageKeys: keys.map((key) => readHex("a storage key of transaction.accessList", key)) };
    });
  }
  if (fields.blobVersionedHashes !== undefined) {
    const hashes = readArray("transaction.blobVersionedHashes", fields.blobVersionedHashes);
    fields.blobVersionedHashes = hashes.map((hash) => readHex("an entry of transaction.blobVersionedHashes", hash));
  }
  if (fields.authorizationList !== undefined) {
    fields.authorizationList = readArray("transaction.authorizationList", fields.authorizationList).map(
      (entry, index) => {
        const name = `transaction.authorizationList[${index}]`;
        const signed = readObject(name, entry, [...AUTHORIZATION_FIELDS, ...SIGNATURE_FIELDS]);
        return { ...readAuthorization(name, signed), ...readSignature(name, signed) };
      },
    );
  }
  const copy = copyValue(fields) as Transaction & Record<string, unknown>;
  checkFieldsAreEncoded(copy, hasCustomSerializer);
  return copy;
}

function requiresRecipient({ type, authorizationList, blobs, blobVersionedHashes }: TransactionSerializable): boolean {
  if (type !== undefined) return type === "eip4844" || type === "eip7702";
  return [authorizationList, blobs, blobVersionedHashes].some((list) => list?.length);
}

/** Refuses a transaction or call without to that burns its value, or has an unsigned address, which may be a misspelled to. */
async function checkDeployment(
  name: string,
  fields: Record<string, unknown>,
  isSigned: (fieldName: string) => Promise<boolean>,
): Promise<void> {
  if (fields.to) return;
  checkArgument(
    !fields.value || (fields.data || "0x") !== "0x",
    `${name} has a value but neither to nor data, so it would burn the value in a contract without code`,
  );
  for (const [fieldName, value] of Object.entries(fields)) {
    const isUnknownAddress =
      !UNPROTECTED_FIELDS.includes(fieldName) && typeof value === "string" && isAddress(value, { strict: false });
    checkArgument(
      !isUnknownAddress || (await isSigned(fieldName)),
      `${name}.to is missing, and the address in the field ${describeName(fieldName)} is not signed; rename it to "to", or remove it to deploy a contract`,
    );
  }
}

/** Refuses a transaction whose recipients or authorizations serialize would lose. */
export async function checkRecipients<Transaction extends TransactionSerializable>(
  transaction: Transaction,
  serialize: (transaction: Transaction) => Promise<Hex>,
): Promise<void> {
  const fields = transaction as Record<string, unknown>;
  const isSigned = async (name: string, otherValue?: unknown) =>
    (await serialize({ ...transaction, [name]: otherValue }).catch(() => {})) !== (await serialize(transaction));
  const calls = readArray("transaction.calls", (fields.calls ?? []) as Record<string, unknown>[]);
  for (const [name, list] of Object.entries({ calls, authorizationList: transaction.authorizationList }))
    checkArgument(
      !list?.length || (await isSigned(name, [...list, ...list])),
      `transaction.${name} is not signed, because the serializer omits it`,
    );
  for (const [index, call] of calls.entries()) {
    const name = `transaction.calls[${index}]`;
    const callFields = readObject(name, call, ["to", "value", "data"]);
    checkArgument((callFields.input ?? callFields.data) === callFields.data, `${name}.input is not signed; use data`);
    await checkDeployment(name, callFields, async () => false);
  }
  if (calls.length > 0) return;
  checkArgument(
    Boolean(transaction.to) || !requiresRecipient(transaction),
    "transaction.to is missing; a transaction of type eip4844 or eip7702 cannot deploy a contract",
  );
  await checkDeployment("transaction", fields, isSigned);
}

/** Refuses a field that the serializer would omit. Unknown names pass, because viem's actions add their own parameters. */
function checkFieldsAreEncoded(fields: Record<string, unknown>, hasCustomSerializer: boolean): void {
  for (const [alias, name] of Object.entries(FIELD_ALIASES)) {
    checkArgument(
      !(alias in fields) || fields[alias] === fields[name],
      `transaction.${alias} is not signed; use transaction.${name}`,
    );
  }
  const presentNames = TYPE_SPECIFIC_FIELDS.filter((name) => fields[name] && (fields[name] as unknown[]).length !== 0);
  // A custom serializer infers its own types.
  if (fields.type === undefined && (hasCustomSerializer || presentNames.every((name) => name === "accessList"))) return;
  const type = readString("transaction.type", fields.type ?? getTransactionType(fields as TransactionSerializable));
  const encodedNames = FIELDS_BY_TYPE.get(type);
  checkArgument(
    encodedNames !== undefined || (hasCustomSerializer && Number.isNaN(Number(type))),
    `transaction.type is ${describeName(type)}, expected one of ${[...FIELDS_BY_TYPE.keys()].join(", ")}`,
  );
  for (const name of presentNames) {
    checkArgument(encodedNames?.includes(name) ?? true, `a transaction of type ${type} has no field ${name}`);
  }
}

type TypeDefinitions = Record<string, readonly TypedDataParameter[]>;

function readTypeDefinitions(types: TypeDefinitions): TypeDefinitions {
  const definitions = readObject("types", types, ["EIP712Domain"]);
  for (const [type, parameters] of Object.entries(definitions)) {
    definitions[type] = readArray(`types.${type}`, parameters).map((parameter) =>
      readObject(`an entry of types.${type}`, parameter, ["name", "type"]),
    );
  }
  return definitions;
}

/** Returns a deep copy of EIP-712 data, in which each value has its declared type. */
export function readTypedData<Definition extends object>(typedData: Definition): Definition {
  const fields = readObject("typedData", typedData, [
    "domain",
    "types",
    "primaryType",
    "message",
  ]) as TypedDataDefinition;
  const declared = readTypeDefinitions((fields.types ?? {}) as TypeDefinitions);
  const domain = (declared.EIP712Domain ? readObject : readStrictObject)("domain", fields.domain ?? {}, DOMAIN_FIELDS);
  if (!declared.EIP712Domain) {
    // viem leaves a field of another type out of the domain.
    if (domain.chainId !== undefined)
      domain.chainId = BigInt(readTypedValue("domain.chainId", domain.chainId, "uint256", {}) as string);
    for (const name of ["name", "version"] as const) if (name in domain) readString(`domain.${name}`, domain[name]);
  }
  const types = { EIP712Domain: getTypesForEIP712Domain({ domain }), ...declared };
  // viem's wallet client declares the fields that it knows, and passes the others on.
  for (const name of Object.keys(domain))
    checkArgument(
      types.EIP712Domain.some((field) => field.name === name),
      `the field ${describeName(name)} of domain is not signed, because types.EIP712Domain lacks it`,
    );
  const primaryType = readString("primaryType", fields.primaryType);
  return {
    domain: readTypedValue("domain", domain, "EIP712Domain", types),
    message: primaryType === "EIP712Domain" ? undefined : readTypedValue("message", fields.message, primaryType, types),
    primaryType,
    types: declared,
  } as Definition;
}

function readTypedValue(name: string, value: unknown, type: string, types: TypeDefinitions): unknown {
  const [, itemType, length] = /^(.+)\[(\d*)\]$/.exec(type) ?? [];
  if (itemType) {
    const items = readArray(name, value as unknown[]);
    checkType(!length || items.length === Number(length), `the length of ${name}`, items.length, length!);
    return items.map((item, index) => readTypedValue(`${name}[${index}]`, item, itemType, types));
  } else if (Object.hasOwn(types, type)) {
    const parameters = types[type]!;
    const fieldNames = parameters.map((field) => readString("a field name", field.name));
    const fields = readObject(name, value as Record<string, unknown>, fieldNames);
    return Object.fromEntries(
      parameters.map((field) => [
        field.name,
        readTypedValue(`${name}.${field.name}`, fields[field.name], readString("a type name", field.type), types),
      ]),
    );
  } else if (/^u?int\d*$/.test(type)) {
    // JSON has no bigint, so typed data from a dapp holds integers as text.
    const isText = typeof value === "string" && /^(-?\d+|0x[0-9a-fA-F]+)$/.test(value);
    checkType(isText || typeof value === "bigint" || Number.isSafeInteger(value), name, value, "an integer");
  } else if (/^bytes\d*$/.test(type)) readHex(name, value);
  else if (type === "address") checkAddress(name, value);
  else if (type === "string") readString(name, value);
  else if (type === "bool") checkType(typeof value === "boolean", name, value, "a boolean");
  else throw new DilmunError("invalid_argument", `${name} has the type ${type}, which types does not define`);
  return value;
}
