import { randomUUID } from "node:crypto";
import { hex } from "@scure/base";
import { readBytes } from "./arguments.js";
import type { Channel } from "./channel.js";
import { computeSha256 } from "./crypto.js";
import { DilmunError, checkArgument, checkRange } from "./errors.js";
import { AgentService, type GetIdentityResponse } from "./generated/dilmun/v1/agent_pb.js";
import type { OwnerSigner } from "./owner.js";

/** Half of the nodes' limit, which allows for a clock error of about 2 minutes either way. */
export const REQUEST_LIFETIME_MS = 150_000;
const MAX_REQUEST_ID_LENGTH = 128;
/** Owners sign the first batch of a creation, to which the agent gives at most this size. */
const MAX_CREATION_BATCH_SIZE = 1024;
/** The nodes' limit on the signature of a passkey, which is the longest kind. */
const MAX_OWNER_SIGNATURE_SIZE = 1 << 10;
/** That of a session key also has its certificate. */
const MAX_SESSION_SIGNATURE_SIZE = MAX_OWNER_SIGNATURE_SIZE + 151;

/** The fields that only a creation has. */
interface CreationFields {
  group?: number;
  scheme?: string;
  count?: number;
  label?: string;
  namespace?: string;
  ownerType?: string;
}

/** The fields of a signature or of a change of one key, apart from the authorization. */
export interface RequestFields {
  keyId: string;
  owner?: Uint8Array;
  removeRecoveryOwner?: boolean;
  deletionDelayMs?: bigint;
  message?: Uint8Array;
  taproot?: boolean;
  merkleRoot?: Uint8Array;
  path?: number[];
}

export interface AuthorizationOptions {
  requestId?: string;
  ownerSigner?: OwnerSigner;
  newOwnerSigners?: OwnerSigner[];
  signal?: AbortSignal;
}

/** It is never cached, because the agent may restart with another credential. */
export function fetchIdentity(channel: Channel, signal?: AbortSignal): Promise<GetIdentityResponse> {
  return channel.callMethod(AgentService.method.getIdentity, {}, { signal });
}

/** Excludes line breaks, which keeps the statement unambiguous. */
export function checkRequestId(requestId: string | undefined): void {
  checkArgument(
    requestId === undefined || (/^[!-~]+$/.test(requestId) && requestId.length <= MAX_REQUEST_ID_LENGTH),
    `requestId must be 1 to ${MAX_REQUEST_ID_LENGTH} printable ASCII characters without spaces`,
  );
}

/** Returns the signature of statement by the signer in the option name. */
export async function askSigner(
  channel: Channel,
  name: string,
  signer: OwnerSigner,
  statement: string,
  {
    signal,
    timeoutMs = REQUEST_LIFETIME_MS,
    maxSize = MAX_OWNER_SIGNATURE_SIZE,
  }: { signal?: AbortSignal; timeoutMs?: number; maxSize?: number },
): Promise<Uint8Array> {
  const signature = await channel.runCallback(async () => signer(new TextEncoder().encode(statement)), {
    signal,
    timeoutMs,
    buildTimeoutError: () =>
      new DilmunError("request_expired", `${name} did not answer within ${REQUEST_LIFETIME_MS} ms`),
  });
  const bytes = readBytes(`the result of ${name}`, signature);
  checkRange(`the size of the result of ${name}`, bytes.length, 0, maxSize);
  return bytes;
}

/** A generated request ID of this form names the home group of a creation without a label. */
const HOME_ID_PATTERN = /^generated:home-(0|[1-9]\d*):/;

/**
 * Returns a request that lacks only the credential's signature, which the agent adds. Its fixed credential, request ID and
 * expiry make a repetition a copy of the same request. The statement is built here, so that no agent chooses what an owner signs.
 */
export async function authorizeRequest<Fields extends Partial<RequestFields> & CreationFields>(
  channel: Channel,
  { clusterId, credentialId }: GetIdentityResponse,
  operation: string,
  fields: Fields,
  { requestId = randomUUID(), ownerSigner, newOwnerSigners = [], signal }: AuthorizationOptions,
) {
  const expiresAtMs = BigInt(Date.now() + REQUEST_LIFETIME_MS);
  // docs/api.md specifies the statement. A field with its zero value has no line.
  const values = {
    cluster_id: clusterId,
    expires_at_ms: expiresAtMs,
    credential_id: credentialId,
    request_id: requestId,
    operation,
    key_id: fields.keyId,
    group: fields.group,
    scheme: fields.scheme,
    count: fields.count,
    batch_size: fields.count && Math.min(fields.count, MAX_CREATION_BATCH_SIZE),
    // Unlike other numbers, a home group of 0 has a line.
    home_group: fields.count && !fields.label && HOME_ID_PATTERN.exec(requestId)?.[1],
    label: fields.label,
    namespace: fields.namespace,
    owner: fields.owner && hex.encode(fields.owner),
    owner_type: fields.ownerType,
    remove_recovery_owner: fields.removeRecoveryOwner,
    deletion_delay_ms: fields.deletionDelayMs,
    message_sha256: fields.message && hex.encode(computeSha256(fields.message)),
    taproot: fields.taproot,
    merkle_root: fields.merkleRoot && hex.encode(fields.merkleRoot),
    path: fields.path?.join("/"),
  };
  checkArgument(!/[\r\n]/.test(clusterId + credentialId), "the agent's cluster ID or credential ID has a line break");
  checkArgument(
    !/[\r\n]/.test(`${fields.label}${fields.namespace}${fields.ownerType}`),
    "label, namespace or ownerType has a line break",
  );
  const lines = Object.entries(values).map(([name, value]) => (value ? `${name}=${value}\n` : ""));
  const signAs = (name: string, signer: OwnerSigner) =>
    askSigner(channel, name, signer, `dilmun-request-v1\n${lines.join("")}`, {
      signal,
      timeoutMs: Number(expiresAtMs) - Date.now(),
      maxSize: operation === "sign" ? MAX_SESSION_SIGNATURE_SIZE : undefined,
    });
  const ownerSignature = ownerSigner && (await signAs("ownerSigner", ownerSigner));
  const newOwnerSignatures = [];
  for (const signer of newOwnerSigners) newOwnerSignatures.push(await signAs("newOwnerSigner", signer));
  return { ...fields, authorization: { credentialId, requestId, expiresAtMs, ownerSignature, newOwnerSignatures } };
}
