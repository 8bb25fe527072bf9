import { crc32 } from "node:zlib";
import { base32nopad } from "@scure/base";
import { describeName, readString } from "./arguments.js";
import { computeSha256 } from "./crypto.js";
import { checkArgument } from "./errors.js";

/** The schemes, in the order of their numbers in a key ID. */
export const SCHEMES = ["ed25519", "bip340", "ecdsa-secp256k1"] as const;

/** A signature scheme. "ed25519" signs a message of up to 64 KiB, and the others sign 32 bytes. */
export type Scheme = (typeof SCHEMES)[number];

// A key ID is "key_" followed by 30 bytes in lower-case base 32:
//
//   | format 1 | scheme 1 | group 2 | shard 4 | slot 2 | binding 16 | CRC-32 4 |
const KEY_ID_PATTERN = /^key_[a-z2-7]{48}$/;
const FORMAT_VERSION = 1;
const BINDING_OFFSET = 10;
const CHECKSUM_OFFSET = 26;

export interface KeyId {
  readonly scheme: Scheme;
  readonly group: number;
  /** Reports whether the ID is bound to a compressed public key. */
  matchesPublicKey(compressedPublicKey: Uint8Array): boolean;
}

export function checkSchemeName(scheme: Scheme): void {
  checkArgument(SCHEMES.includes(scheme), `scheme is ${describeName(scheme)}, expected one of ${SCHEMES.join(", ")}`);
}

export function parseKeyId(text: string): KeyId {
  const label = `key ID ${describeName(readString("keyId", text))}`;
  checkArgument(KEY_ID_PATTERN.test(text), `${label} is malformed, expected 52 characters that start with "key_"`);
  const data = Buffer.from(base32nopad.decode(text.slice("key_".length).toUpperCase()));
  checkArgument(
    crc32(data.subarray(0, CHECKSUM_OFFSET)) === data.readUInt32BE(CHECKSUM_OFFSET),
    `${label} has an invalid checksum; check it for a typing error`,
  );
  const scheme = SCHEMES[data.readUInt8(1) - 1];
  checkArgument(
    data[0] === FORMAT_VERSION && scheme !== undefined,
    `${label} has format ${data[0]} and scheme ${data[1]}, which this version does not support`,
  );
  const binding = data.subarray(BINDING_OFFSET, CHECKSUM_OFFSET);
  return {
    scheme,
    group: data.readUInt16BE(2),
    matchesPublicKey(compressedPublicKey) {
      const digest = computeSha256("dilmun/v1/key-id", data.subarray(0, BINDING_OFFSET), compressedPublicKey);
      return binding.equals(digest.subarray(0, binding.length));
    },
  };
}
