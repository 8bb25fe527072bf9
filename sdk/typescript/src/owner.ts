import { type KeyObject, sign } from "node:crypto";
import { types } from "node:util";
import { p256 } from "@noble/curves/nist.js";
import { base64urlnopad } from "@scure/base";
import { checkType, readObject, readString } from "./arguments.js";
import { checkArgument } from "./errors.js";

/**
 * Signs a request's statement as the owner of a key: with Ed25519, or with
 * ECDSA P-256 and SHA-256, in DER or as r || s. The statement is text, which the
 * owner's device should check first. It expires after 150 s. For a passkey, the SHA-256 hash of the
 * statement is the challenge, and the result is JSON.stringify(credential.toJSON().response) in UTF-8.
 */
export type OwnerSigner = (statement: Uint8Array<ArrayBuffer>) => Promise<Uint8Array | ArrayBuffer> | Uint8Array;

/** The kind of an owner. */
export type OwnerType = "ed25519" | "p256" | "passkey" | "set";

const PASSKEY_TAG = 1;
export const SET_TAG = 2;
const P256_SIZE = 33;

/** Returns the type of a valid owner. */
export function getOwnerType(owner: Uint8Array): OwnerType | undefined {
  if (owner.length > P256_SIZE) return ({ [PASSKEY_TAG]: "passkey", [SET_TAG]: "set" } as const)[owner[0]!];
  return ({ 32: "ed25519", [P256_SIZE]: "p256" } as const)[owner.length];
}

function checkOwnerKey(key: KeyObject): void {
  checkType(types.isKeyObject(key), "the owner key", key, "a KeyObject of node:crypto");
  const type = key.asymmetricKeyDetails?.namedCurve ?? key.asymmetricKeyType;
  checkArgument(
    type === "ed25519" || type === "prime256v1",
    `the owner key has the type ${type}, expected Ed25519 or P-256`,
  );
}

/** Returns the public key of an owner: 32 bytes of Ed25519, or 33 of compressed P-256. */
export function encodeOwner(publicKey: KeyObject): Uint8Array {
  checkOwnerKey(publicKey);
  const { x = "", y } = publicKey.export({ format: "jwk" });
  if (y === undefined) return base64urlnopad.decode(x);
  return p256.Point.fromBytes(Uint8Array.of(4, ...base64urlnopad.decode(x), ...base64urlnopad.decode(y))).toBytes(true);
}

/** A WebAuthn credential with the algorithm ES256. */
export interface Passkey {
  /** createPublicKey({ key: Buffer.from(response.publicKey, "base64url"), format: "der", type: "spki" }) */
  publicKey: KeyObject;
  /** The domain for which the credential was created, such as "example.com". */
  relyingPartyId: string;
  /** The only origin whose assertions count, such as "https://wallet.example.com". */
  origin: string;
}

/** Returns a passkey as an owner. The cluster validates its relying party ID and origin. */
export function encodePasskey(passkey: Passkey): Uint8Array {
  const { publicKey, relyingPartyId, origin } = readObject("passkey", passkey, [
    "publicKey",
    "relyingPartyId",
    "origin",
  ]);
  checkType(types.isKeyObject(publicKey), "publicKey", publicKey, "a KeyObject of node:crypto");
  checkArgument(
    publicKey.asymmetricKeyDetails?.namedCurve === "prime256v1",
    "the passkey is not on P-256; create it with the algorithm ES256 (-7)",
  );
  const point = encodeOwner(publicKey);
  const names = `${readString("relyingPartyId", relyingPartyId)} ${readString("origin", origin)}`;
  return Uint8Array.from([PASSKEY_TAG, ...point, ...new TextEncoder().encode(names)]);
}

/** Returns the OwnerSigner of an Ed25519 or P-256 private key that this process holds. */
export function createOwnerSigner(privateKey: KeyObject): OwnerSigner {
  checkOwnerKey(privateKey);
  checkArgument(privateKey.type === "private", `the owner key is a ${privateKey.type} key, expected a private key`);
  return (statement) => sign(privateKey.asymmetricKeyType === "ed25519" ? null : "sha256", statement, privateKey);
}
