import { schnorr, secp256k1 } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { HDKey } from "@scure/bip32";
import { type BitcoinPrefix, getBip32Versions } from "./address.js";
import { checkArgument, checkRange } from "./errors.js";
import type { WalletOrigin } from "./generated/dilmun/v1/keys_pb.js";
import type { Scheme } from "./key-id.js";

const MAX_PATH_LENGTH = 16;
const MAX_DEPTH = 255;
const MAX_NON_HARDENED_INDEX = 2 ** 31 - 1;
export const DIGEST_SIZE = 32;

/** Selects a key that is derived from a stored one. The default is the stored key itself. */
export interface Derivation {
  /** A non-hardened BIP-32 path, for "bip340" and "ecdsa-secp256k1". */
  path?: readonly number[];
  /** Selects the BIP-341 output key of the key at path, for "bip340". */
  taproot?: boolean;
  /** The root of the Taproot script tree, if there is one. */
  merkleRoot?: Uint8Array;
}

/** The public part of a stored key. */
export interface RootKey {
  scheme: Scheme;
  compressedPublicKey: Uint8Array;
  chainCode: Uint8Array;
  /** Changes only the xpub. */
  origin?: WalletOrigin;
}

export function validateDerivation(scheme: Scheme, { path = [], taproot = false, merkleRoot }: Derivation): void {
  checkArgument(!taproot || scheme === "bip340", `taproot requires a bip340 key, but the key's scheme is ${scheme}`);
  if (merkleRoot !== undefined) {
    checkArgument(taproot, "merkleRoot requires a bip340 key and taproot");
    checkArgument(
      merkleRoot.length === DIGEST_SIZE,
      `merkleRoot has ${merkleRoot.length} bytes, expected ${DIGEST_SIZE}`,
    );
  }
  checkArgument(
    path.length === 0 || scheme !== "ed25519",
    "path requires a secp256k1 key, but the key's scheme is ed25519",
  );
  checkRange("the length of path", path.length, 0, MAX_PATH_LENGTH);
  for (const index of path) {
    if (Number.isInteger(index)) {
      checkArgument(
        index <= MAX_NON_HARDENED_INDEX,
        `path index ${index} is hardened, which needs the whole private key; use an index below 2^31`,
      );
    }
    checkRange("a path index", index, 0, MAX_NON_HARDENED_INDEX);
  }
}

export function deriveChild(root: RootKey, path: readonly number[], prefix?: BitcoinPrefix): HDKey {
  checkArgument(root.scheme !== "ed25519", "BIP-32 requires a secp256k1 key, but the key's scheme is ed25519");
  validateDerivation(root.scheme, { path });
  const depth = (root.origin?.depth ?? 0) + path.length;
  checkArgument(depth <= MAX_DEPTH, `derived depth ${depth} exceeds ${MAX_DEPTH}; use a shorter path`);
  const master = new HDKey({
    publicKey: root.compressedPublicKey,
    chainCode: root.chainCode,
    depth: root.origin?.depth,
    parentFingerprint: root.origin?.parentFingerprint,
    index: root.origin?.childIndex,
    versions: getBip32Versions(prefix),
  });
  return path.reduce((parent, index) => parent.deriveChild(index), master);
}

/** Returns the selected key in the scheme's own format: 32 bytes, or 33 for ECDSA. */
export function derivePublicKey(root: RootKey, derivation: Derivation): Uint8Array {
  validateDerivation(root.scheme, derivation);
  const compressed = derivation.path?.length ? deriveChild(root, derivation.path).publicKey! : root.compressedPublicKey;
  const publicKey = Uint8Array.from(root.scheme === "bip340" ? compressed.subarray(1) : compressed);
  return derivation.taproot ? tweakPublicKey(publicKey, derivation.merkleRoot) : publicKey;
}

/** taproot_tweak_pubkey of BIP-341. */
export function tweakPublicKey(internalKey: Uint8Array, merkleRoot: Uint8Array = new Uint8Array()): Uint8Array {
  const tweak = bytesToNumberBE(schnorr.utils.taggedHash("TapTweak", internalKey, merkleRoot));
  const outputKey = schnorr.utils.lift_x(bytesToNumberBE(internalKey)).add(secp256k1.Point.BASE.multiplyUnsafe(tweak));
  return outputKey.toBytes(true).slice(1);
}
