import { secp256k1 } from "@noble/curves/secp256k1.js";
import { describeName, readBytes, readObject } from "./arguments.js";
import { checkArgument } from "./errors.js";
import type { SignResponse } from "./generated/dilmun/v1/keys_pb.js";
import type { Scheme } from "./key-id.js";

/** A signature that the agent has verified. */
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

export function decodeSignature(scheme: Scheme, response: SignResponse): Signature {
  return {
    scheme,
    bytes: Uint8Array.from(response.signature),
    recoveryId: scheme === "ecdsa-secp256k1" ? response.recoveryId : 0,
    publicKey: Uint8Array.from(response.publicKey),
    epoch: Number(response.epoch),
    signers: response.signers,
  };
}
