import { types } from "node:util";
import { hex } from "@scure/base";
import { listFieldNames, readArray, readBytes, readStrictObject } from "./arguments.js";
import { REQUEST_LIFETIME_MS } from "./authorization.js";
import type { Channel } from "./channel.js";
import {
  DilmunError,
  checkArgument,
  checkRange,
  decodeErrorDetail,
  getErrorMessage,
  markOutcomeUnknown,
} from "./errors.js";
import { AgentService } from "./generated/dilmun/v1/agent_pb.js";
import type { Scheme } from "./key-id.js";
import { Key } from "./key.js";
import type { OwnerType } from "./owner.js";

/** The largest number of inputs of importKeys. */
export const MAX_IMPORT_COUNT = 4096;
const MAX_QUOTED_NAME_LENGTH = 31;
const TEXT_FIELD_NAMES = ["scheme", "label", "namespace", "path", "passphrase", "ownerType"] as const;

/** An existing private key, as a wallet exports it. */
export interface ImportInput {
  scheme: Scheme;
  /**
   * The key's bytes or their hex, which for Ed25519 are the seed or a keypair, or a BIP-39 mnemonic in English.
   * For secp256k1 it may also be WIF or an xprv, and for Ed25519 a Solana keypair in Base58 or as a JSON array.
   */
  privateKey: string | Uint8Array | ArrayBuffer | readonly number[];
  /** Names the key as in createKey, and makes a repetition safe. */
  label: string;
  /** As in createKey. */
  namespace?: string;
  /** Selects the key of a mnemonic, which requires it, or of an xprv: "m/44'/60'/0'/0/0", or "0/5" below an account. */
  path?: string;
  /** That of a mnemonic, if it has one. */
  passphrase?: string;
  /** The BIP-32 chain code of a secp256k1 key in hex or WIF. Without one, the key gets a new one. */
  chainCode?: Uint8Array;
  /** As in createKey. No owner signs an import. */
  owner?: Uint8Array;
  ownerType?: OwnerType;
}

/** Is readString, but its error quotes no number. */
function readSecretString(name: string, value: unknown): string {
  checkArgument(typeof value === "string", `${name} is of type ${typeof value}, expected a string`);
  return value;
}

function formatPrivateKey(value: unknown, scheme: Scheme | undefined): string {
  if (Array.isArray(value)) {
    const isByte = (element: unknown) => typeof element === "number" && element === (element & 0xff);
    checkArgument(Array.from(value).every(isByte), "privateKey is an array, but not one of integers from 0 to 255");
    // An Ed25519 array must be a whole keypair, because one of 32 numbers may be its public half.
    return scheme === "ed25519" ? JSON.stringify(value) : hex.encode(Uint8Array.from(value));
  }
  if (types.isUint8Array(value) || types.isAnyArrayBuffer(value)) return hex.encode(readBytes("privateKey", value));
  return readSecretString("privateKey", value);
}

function readImportInput(input: ImportInput) {
  const hasLongName = listFieldNames(input).some((name) => name.length > MAX_QUOTED_NAME_LENGTH);
  checkArgument(!hasLongName, "the input has an unknown field, whose name could be a secret");
  const fields = readStrictObject("the input", input, [...TEXT_FIELD_NAMES, "privateKey", "chainCode", "owner"]);
  // An export that has lost a user's owner must not give a key that signs without one.
  checkArgument(input.owner !== null, "owner is null; omit it, or give it a value");
  checkArgument(input.namespace !== null && input.namespace !== "", "namespace is empty; omit it, or give it a value");
  for (const name of TEXT_FIELD_NAMES) readSecretString(name, fields[name] ?? "");
  const { privateKey, chainCode, owner } = fields;
  return {
    ...fields,
    privateKey: formatPrivateKey(privateKey, fields.scheme),
    chainCode: chainCode === undefined ? undefined : readBytes("chainCode", chainCode),
    owner: owner === undefined ? undefined : readBytes("owner", owner),
  };
}

/** The agent parses the keys, and makes the steps of the import. */
export async function importKeys(
  channel: Channel,
  inputs: readonly ImportInput[],
  signal?: AbortSignal,
): Promise<PromiseSettledResult<Key>[]> {
  inputs = readArray("inputs", inputs);
  checkRange("the number of inputs", inputs.length, 1, MAX_IMPORT_COUNT);
  const messages = inputs.map((input, index) => {
    try {
      return readImportInput(input);
    } catch (cause) {
      throw new DilmunError("invalid_argument", `inputs[${index}]: ${getErrorMessage(cause)}`, { cause });
    }
  });
  const callOptions = { timeoutMs: REQUEST_LIFETIME_MS, signal, isIdempotent: true };
  const { results } = await channel
    .callMethod(AgentService.method.importKeys, { inputs: messages }, callOptions)
    .catch(markOutcomeUnknown);
  return results.map(({ key, error, errorMessage }) =>
    key
      ? { status: "fulfilled", value: new Key(key, true) }
      : { status: "rejected", reason: decodeErrorDetail(error, errorMessage) },
  );
}
