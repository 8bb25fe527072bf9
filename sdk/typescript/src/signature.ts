import { schnorr, secp256k1 } from "@noble/curves/secp256k1.js";
import { describeName, readBytes, readObject } from "./arguments.js";
import { areBytesEqual, verifyEd25519 } from "./crypto.js";
import { type Derivation, derivePublicKey } from "./derivation.js";
import { checkArgument } from "./errors.js";
import type { SignResponse } from "./generated/dilmun/v1/keys_pb.js";
import type { KeyId, Scheme } from "./key-id.js";

/** A signature that the client or its agent has verified. */
export interface Signature {
  readonly scheme: Scheme;
  /** 64 bytes. For ECDSA it is r || s, with low s. */
  readonly bytes: Uint8Array;
  /** The recovery ID for ECDSA, and 0 for the other schemes. */
  readonly recoveryId: number;
  /** The key, after derivation, under which bytes verifies. */
  readonly publicKey: Uint8Array;
  /** The epoch of the shares that signed, as the coordinator reports it. */
  readonly epoch: number;
  /** The numbers of the 4 nodes that signed, as the coordinator reports them. */
  readonly signers: readonly number[];
}

/** Returns an ECDSA signature in ASN.1 DER. */
export function encodeDer(signature: Signature): Uint8Array {
  const { scheme, bytes } = readObject("signature", signature);
  checkArgument(
    scheme === "ecdsa-secp256k1",
    `DER requires an ecdsa-secp256k1 signature, but the scheme is ${describeName(scheme)}`,
  );
  const compact = readBytes("signature.bytes", bytes);
  checkArgument(compact.length === 64, `signature.bytes has ${compact.length} bytes, expected 64`);
  return secp256k1.Signature.fromBytes(compact, "compact").toBytes("der");
}

/**
 * Verifies an untrusted response. It needs no confirmed chain code: the signers
 * derive the child key themselves, so a coordinator has no signature under any other child.
 */
export function verifySignResponse(
  id: KeyId,
  message: Uint8Array,
  derivation: Derivation,
  response: SignResponse,
): Signature {
  const { scheme } = id;
  if (!id.matchesPublicKey(response.rootPublicKey))
    throw new Error("the public key in the response does not match the key ID");
  const root = { scheme, compressedPublicKey: response.rootPublicKey, chainCode: response.chainCode };
  const signature = decodeSignature(scheme, response, derivePublicKey(root, derivation));
  if (!verifySignature(signature, message)) throw new Error("the signature in the response is invalid");
  return signature;
}

/** Converts a response, and does not verify it. */
export function decodeSignature(scheme: Scheme, response: SignResponse, publicKey: Uint8Array): Signature {
  return {
    scheme,
    bytes: Uint8Array.from(response.signature),
    recoveryId: scheme === "ecdsa-secp256k1" ? response.recoveryId : 0,
    publicKey,
    epoch: Number(response.epoch),
    signers: response.signers,
  };
}

function verifySignature({ scheme, bytes, recoveryId, publicKey }: Signature, message: Uint8Array): boolean {
  switch (scheme) {
    case "ed25519":
      return verifyEd25519(publicKey, message, bytes);
    case "bip340":
      return schnorr.verify(bytes, message, publicKey);
    case "ecdsa-secp256k1": {
      const signature = secp256k1.Signature.fromBytes(bytes, "compact").addRecoveryBit(recoveryId);
      return !signature.hasHighS() && areBytesEqual(signature.recoverPublicKey(message).toBytes(true), publicKey);
    }
  }
}
