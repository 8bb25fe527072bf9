/**
 * Validates the arguments of a viem account. viem's encoders trust the types: they pad or
 * truncate a string that is not hex, and encode a missing chain ID as 0, which means every chain.
 *
 * @module
 */
import {
  type Hex,
  type SignableMessage,
  type TransactionSerializable,
  type TypedDataDefinition,
  type TypedDataParameter,
  getTypesForEIP712Domain,
  isAddress,
} from "viem";
import { checkType, readArray, readBytes, readObject, readString } from "./arguments.js";
import { DilmunError } from "./errors.js";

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
  checkType(message?.raw != null, "message", message, "a string, or { raw } with hex or a Uint8Array");
  const { raw } = message;
  return { raw: typeof raw === "string" ? readHex("message.raw", raw) : readBytes("message.raw", raw) };
}

/** Validates the signed fields of an EIP-7702 authorization, and returns them. */
export function readAuthorization(
  name: string,
  authorization: { address?: Hex; contractAddress?: Hex; chainId: number; nonce: number },
) {
  const { contractAddress, address = contractAddress, chainId, nonce } = readObject(name, authorization);
  const delegate = contractAddress ?? address;
  checkAddress(`${name}.address`, delegate);
  checkQuantity(`${name}.chainId`, chainId);
  checkQuantity(`${name}.nonce`, nonce);
  return { address: delegate!, chainId, nonce };
}

/** Returns a copy without null fields, from which viem would infer another transaction type. */
export function readTransaction<Transaction extends TransactionSerializable>(transaction: Transaction): Transaction {
  const fields = readObject("transaction", transaction);
  for (const name of QUANTITY_FIELDS) if (name in fields) checkQuantity(`transaction.${name}`, fields[name]);
  if (fields.to !== undefined && (fields.to as string) !== "") checkAddress("transaction.to", fields.to);
  if (fields.data !== undefined && (fields.data as string) !== "") readHex("transaction.data", fields.data);
  for (const entry of readArray("transaction.accessList", fields.accessList ?? [])) {
    const { address, storageKeys } = readObject("an entry of transaction.accessList", entry);
    checkAddress("an address of transaction.accessList", address);
    for (const key of readArray("storageKeys", storageKeys)) readHex("a storage key of transaction.accessList", key);
  }
  for (const hash of readArray("transaction.blobVersionedHashes", fields.blobVersionedHashes ?? [])) {
    readHex("an entry of transaction.blobVersionedHashes", hash);
  }
  readArray("transaction.authorizationList", fields.authorizationList ?? []).forEach((entry, index) =>
    readAuthorization(`transaction.authorizationList[${index}]`, entry),
  );
  return fields;
}

/** Validates each value of EIP-712 data against its declared type. */
export function readTypedData<Definition extends object>(typedData: Definition): Definition {
  const fields = readObject("typedData", typedData) as TypedDataDefinition;
  const domain = readObject("domain", fields.domain ?? {});
  const declared = readObject("types", fields.types ?? {}) as Record<string, readonly TypedDataParameter[]>;
  const types = { EIP712Domain: getTypesForEIP712Domain({ domain }), ...declared };
  if (!declared.EIP712Domain) {
    // viem leaves a field of another type out of the domain.
    if (domain.chainId !== undefined) checkQuantity("domain.chainId", domain.chainId);
    if (domain.name !== undefined) readString("domain.name", domain.name);
  }
  checkTypedValue("domain", domain, "EIP712Domain", types);
  const primaryType = readString("primaryType", fields.primaryType);
  if (primaryType !== "EIP712Domain") checkTypedValue("message", fields.message, primaryType, types);
  return { ...fields, domain, types: declared } as Definition;
}

function checkTypedValue(
  name: string,
  value: unknown,
  type: string,
  types: Record<string, readonly TypedDataParameter[]>,
): void {
  const [, itemType, length] = /^(.+)\[(\d*)\]$/.exec(type) ?? [];
  if (itemType) {
    const items = readArray(name, value as unknown[]);
    checkType(!length || items.length === Number(length), `the length of ${name}`, items.length, length!);
    items.forEach((item, index) => checkTypedValue(`${name}[${index}]`, item, itemType, types));
  } else if (Object.hasOwn(types, type)) {
    const fields = readObject(name, value as Record<string, unknown>);
    for (const parameter of readArray(`types.${type}`, types[type])) {
      const field = readObject(`an entry of types.${type}`, parameter);
      checkTypedValue(`${name}.${field.name}`, fields[field.name], readString("a type name", field.type), types);
    }
  } else if (/^u?int\d*$/.test(type)) {
    // JSON has no bigint, so typed data from a dapp holds integers as text.
    const isText = typeof value === "string" && /^(-?\d+|0x[0-9a-fA-F]+)$/.test(value);
    checkType(isText || typeof value === "bigint" || Number.isSafeInteger(value), name, value, "an integer");
  } else if (/^bytes\d*$/.test(type)) readHex(name, value);
  else if (type === "address") checkAddress(name, value);
  else if (type === "string") readString(name, value);
  else if (type === "bool") checkType(typeof value === "boolean", name, value, "a boolean");
  else throw new DilmunError("invalid_argument", `${name} has the type ${type}, which types does not define`);
}
