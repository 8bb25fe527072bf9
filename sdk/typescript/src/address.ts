import { secp256k1 } from "@noble/curves/secp256k1.js";
import { ripemd160 } from "@noble/hashes/legacy.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { base58, bech32, bech32m, hex } from "@scure/base";
import { describeName } from "./arguments.js";
import { computeSha256 } from "./crypto.js";
import { checkArgument } from "./errors.js";
import type { Scheme } from "./key-id.js";

const BITCOIN_PREFIXES = ["bc", "tb", "bcrt"] as const;

/** "bc" for mainnet, "tb" for testnet and signet, "bcrt" for regtest. */
export type BitcoinPrefix = (typeof BITCOIN_PREFIXES)[number];

/** A key's address on each chain that its scheme serves. */
export interface Addresses {
  /** For "ed25519". */
  solana?: string;
  /** For "ecdsa-secp256k1", with the checksum of EIP-55. */
  ethereum?: string;
  /** P2WPKH for "ecdsa-secp256k1", and P2TR for "bip340". */
  bitcoin?: string;
}

/** The version bytes of BIP-32: "xpub" and "xprv" on mainnet, and "tpub" and "tprv" on every other network. */
export function getBip32Versions(prefix: BitcoinPrefix = "bc"): { public: number; private: number } {
  checkPrefix(prefix);
  return prefix === "bc" ? { public: 0x0488b21e, private: 0x0488ade4 } : { public: 0x043587cf, private: 0x04358394 };
}

function checkPrefix(prefix: BitcoinPrefix): void {
  checkArgument(
    BITCOIN_PREFIXES.includes(prefix),
    `bitcoinPrefix is ${describeName(prefix)}, expected one of ${BITCOIN_PREFIXES.join(", ")}`,
  );
}

/** For "bip340", publicKey is the Taproot output key. */
export function formatAddresses(scheme: Scheme, publicKey: Uint8Array, prefix: BitcoinPrefix = "bc"): Addresses {
  checkPrefix(prefix);
  switch (scheme) {
    case "ed25519":
      return { solana: base58.encode(publicKey) };
    case "bip340":
      return { bitcoin: bech32m.encode(prefix, [1, ...bech32m.toWords(publicKey)]) };
    case "ecdsa-secp256k1":
      return {
        ethereum: formatEthereumAddress(publicKey),
        bitcoin: bech32.encode(prefix, [0, ...bech32.toWords(ripemd160(computeSha256(publicKey)))]),
      };
  }
}

export function formatEthereumAddress(compressedPublicKey: Uint8Array): `0x${string}` {
  const coordinates = secp256k1.Point.fromBytes(compressedPublicKey).toBytes(false).subarray(1);
  const digits = hex.encode(keccak_256(coordinates).subarray(12));
  const checksum = hex.encode(keccak_256(Buffer.from(digits)));
  return `0x${digits.replace(/[a-f]/g, (digit, index: number) => (checksum.charAt(index) >= "8" ? digit.toUpperCase() : digit))}`;
}
