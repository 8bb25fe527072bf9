/** A bitcoinjs signer whose private key is in the cluster. @module */
import type { SignerAsync } from "bitcoinjs-lib";
import { readOptions } from "./arguments.js";
import { type DilmunClient, type SignOptions, checkClient } from "./client.js";
import { type Key, checkNotDeleted, checkScheme } from "./key.js";

/** taproot is true by default for a "bip340" key. Set it to false to sign for a key inside a script leaf. */
export type BitcoinSignerOptions = Pick<SignOptions, "path" | "taproot" | "merkleRoot" | "ownerSigner">;

export interface BitcoinSigner extends SignerAsync {
  /** The key before the Taproot tweak: tapInternalKey of a PSBT input. Without a tweak it equals publicKey. */
  readonly internalPublicKey: Uint8Array;
}

/**
 * Returns a signer for Psbt.signInputAsync. An "ecdsa-secp256k1" key signs P2WPKH
 * and the other pre-Taproot inputs, and a "bip340" key signs Taproot inputs.
 */
export function createBitcoinSigner(client: DilmunClient, key: Key, options?: BitcoinSignerOptions): BitcoinSigner {
  checkClient(client);
  checkScheme(key, "a Bitcoin signer", "ecdsa-secp256k1", "bip340");
  checkNotDeleted(key);
  const keyId = key.id;
  const {
    path,
    taproot = key.scheme === "bip340",
    merkleRoot,
    ownerSigner,
  } = readOptions(options, ["path", "taproot", "merkleRoot", "ownerSigner"]);
  const signOptions = { path, taproot, merkleRoot, ownerSigner };
  const signHash = async (hash: Uint8Array) => (await client.sign(keyId, hash, signOptions)).bytes;
  return {
    publicKey: key.derivePublicKey({ path, taproot, merkleRoot }),
    internalPublicKey: key.derivePublicKey({ path }),
    async sign(hash) {
      checkScheme(key, "an input that is not Taproot", "ecdsa-secp256k1");
      return signHash(hash);
    },
    async signSchnorr(hash) {
      checkScheme(key, "a Taproot input", "bip340");
      return signHash(hash);
    },
  };
}
