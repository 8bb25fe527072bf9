import { hex } from "@scure/base";
import { readBytes, readFunction } from "./arguments.js";
import { askSigner, fetchIdentity } from "./authorization.js";
import type { Channel } from "./channel.js";
import { DilmunError, checkArgument, checkRange } from "./errors.js";
import { KeyService } from "./generated/dilmun/v1/keys_pb.js";
import { type OwnerSigner, getOwnerType } from "./owner.js";

/** The longest time from delegate to the expiry of its certificate: 30 days. */
export const MAX_SESSION_LIFETIME_MS = 30 * 86_400_000;
/** Covers the offset between this clock and those by which members apply MAX_SESSION_LIFETIME_MS. */
const SESSION_MARGIN_MS = 5 * 60_000;
const SESSION_HEADER = "dilmun-session-v1\n";

/** The statement is built here, so that no agent chooses what an owner signs. docs/api.md specifies it and the certificate. */
export async function delegate(
  channel: Channel,
  keyId: string,
  publicKey: Uint8Array,
  expiresInMs: number,
  { ownerSigner, signal }: { ownerSigner?: OwnerSigner; signal?: AbortSignal },
): Promise<Uint8Array> {
  checkRange("expiresInMs", expiresInMs, 1, MAX_SESSION_LIFETIME_MS);
  checkArgument(ownerSigner !== undefined, "options.ownerSigner is missing; an owner must sign the certificate");
  checkArgument(
    ["ed25519", "p256"].includes(getOwnerType(publicKey) ?? ""),
    `sessionPublicKey has ${publicKey.length} bytes, expected a result of encodeOwner`,
  );
  const expiresAtMs = Date.now() + Math.min(expiresInMs, MAX_SESSION_LIFETIME_MS - SESSION_MARGIN_MS);
  const { clusterId } = await fetchIdentity(channel, signal);
  checkArgument(!/[\r\n]/.test(clusterId), "the agent's cluster ID has a line break");
  const { key } = await channel.callMethod(KeyService.method.getKey, { keyId }, { signal });
  const { owner, sessionGeneration, state } = key!;
  if (state === "deleted") throw new DilmunError("key_deleted", `key ${keyId} is deleted`);
  if (owner.length === 0)
    throw new DilmunError("conflict", `key ${keyId} has no owner, so the credential alone signs with it`);
  const statement =
    `${SESSION_HEADER}cluster_id=${clusterId}\nkey_id=${keyId}\nsession_public_key=${hex.encode(publicKey)}\n` +
    `expires_at_ms=${expiresAtMs}\nsession_generation=${hex.encode(sessionGeneration)}\n`;
  const signature = await askSigner(channel, "ownerSigner", ownerSigner, statement, { signal });
  const expiry = Buffer.alloc(8);
  expiry.writeBigUInt64BE(BigInt(expiresAtMs));
  return Uint8Array.from([
    ...Buffer.from(SESSION_HEADER),
    ...expiry,
    ...[sessionGeneration.length, ...sessionGeneration],
    ...[publicKey.length, ...publicKey],
    ...[signature.length >> 8, signature.length & 0xff, ...signature],
  ]);
}

/** Returns the ownerSigner for sign and the chains' signers, from a result of delegate and the signer of its session key. */
export function createSessionSigner(certificate: Uint8Array, sessionKeySigner: OwnerSigner): OwnerSigner {
  const prefix = Buffer.from(readBytes("certificate", certificate));
  checkArgument(prefix.indexOf(SESSION_HEADER) === 0, "certificate is no result of delegate");
  readFunction("sessionKeySigner", sessionKeySigner);
  return async (statement) =>
    Buffer.concat([prefix, readBytes("the result of sessionKeySigner", await sessionKeySigner(statement))]);
}
