import { type KeyObject, randomUUID, sign } from "node:crypto";
import { create } from "@bufbuild/protobuf";
import { hex } from "@scure/base";
import { readBytes } from "./arguments.js";
import { computeSha256 } from "./crypto.js";
import { checkArgument } from "./errors.js";
import { type Authorization, AuthorizationSchema } from "./generated/dilmun/v1/keys_pb.js";
import type { OwnerSigner, OwnerType } from "./owner.js";

/** Half of the nodes' limit, which allows for a clock error of about 2 minutes either way. */
export const REQUEST_LIFETIME_MS = 150_000;
export const MAX_REQUEST_ID_LENGTH = 128;

export type Operation =
  | "create_keys"
  | "get_key"
  | "list_keys"
  | "sign"
  | "refresh_key"
  | "disable_key"
  | "enable_key"
  | "schedule_deletion"
  | "cancel_deletion"
  | "set_owner"
  | "start_recovery"
  | "cancel_recovery";

/** The fields of all request messages, apart from the authorization. */
export interface RequestFields {
  keyId?: string;
  group?: number;
  scheme?: string;
  count?: number;
  batchSize?: number;
  batchIndex?: number;
  homeGroup?: number;
  knownGroupCount?: number;
  label?: string;
  findOnly?: boolean;
  owner?: Uint8Array;
  ownerType?: OwnerType;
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
}

export interface AuthorizedRequest {
  /** The request message. */
  body: RequestFields & { authorization: Authorization };
  /** The signed text, to which attestations are bound. */
  statement: Uint8Array;
}

/** Excludes line breaks, which keeps the statement unambiguous. */
export function checkRequestId(requestId: string, maxLength: number): void {
  checkArgument(
    /^[!-~]+$/.test(requestId) && requestId.length <= maxLength,
    `requestId must be 1 to ${maxLength} printable ASCII characters without spaces`,
  );
}

/** Has the credential and the owners sign requests. Without a key, the agent adds the credential's signature. */
export class Authorizer {
  readonly #credentialKey: KeyObject | undefined;

  constructor(
    private readonly clusterId: string,
    private readonly credentialId: string,
    credentialKey?: KeyObject,
  ) {
    this.#credentialKey = credentialKey;
  }

  async authorizeRequest(
    operation: Operation,
    fields: RequestFields,
    options: AuthorizationOptions = {},
  ): Promise<AuthorizedRequest> {
    const { requestId = randomUUID(), ownerSigner, newOwnerSigners = [] } = options;
    checkRequestId(requestId, MAX_REQUEST_ID_LENGTH);
    const expiresAtMs = BigInt(Date.now() + REQUEST_LIFETIME_MS);
    const authorization = create(AuthorizationSchema, { credentialId: this.credentialId, requestId, expiresAtMs });
    const statement = buildStatement(this.clusterId, authorization, operation, fields);
    if (this.#credentialKey) authorization.signature = sign(null, statement, this.#credentialKey);
    const signAs = async (name: string, signer: OwnerSigner) =>
      readBytes(`the result of ${name}`, await signer(statement.slice()));
    if (ownerSigner) authorization.ownerSignature = await signAs("ownerSigner", ownerSigner);
    for (const signer of newOwnerSigners) authorization.newOwnerSignatures.push(await signAs("newOwnerSigner", signer));
    return { body: { ...fields, authorization }, statement };
  }
}

/** docs/api.md specifies the statement. A field with its zero value has no line. */
function buildStatement(clusterId: string, authorization: Authorization, operation: Operation, fields: RequestFields) {
  const values = {
    cluster_id: clusterId,
    expires_at_ms: authorization.expiresAtMs,
    credential_id: authorization.credentialId,
    request_id: authorization.requestId,
    operation,
    key_id: fields.keyId,
    group: fields.group,
    scheme: fields.scheme,
    count: fields.count,
    batch_size: fields.batchSize,
    batch_index: fields.batchIndex,
    home_group: fields.homeGroup?.toString(),
    label: fields.label,
    find_only: fields.findOnly,
    owner: fields.owner && hex.encode(fields.owner),
    owner_type: fields.ownerType,
    deletion_delay_ms: fields.deletionDelayMs,
    message_sha256: fields.message && hex.encode(computeSha256(fields.message)),
    taproot: fields.taproot,
    merkle_root: fields.merkleRoot && hex.encode(fields.merkleRoot),
    path: fields.path?.join("/"),
  };
  const lines = Object.entries(values).map(([name, value]) => (value ? `${name}=${value}\n` : ""));
  return new TextEncoder().encode(`dilmun-request-v1\n${lines.join("")}`);
}
