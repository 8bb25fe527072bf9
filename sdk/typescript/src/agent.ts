import { type AuthorizationOptions, REQUEST_LIFETIME_MS, type RequestFields } from "./authorization.js";
import { authorizeRequest, checkRequestId } from "./authorization.js";
import type { Channel } from "./channel.js";
import type { CreateOptions } from "./client.js";
import { checkRange, decodeErrorDetail, markOutcomeUnknown } from "./errors.js";
import { AgentService } from "./generated/dilmun/v1/agent_pb.js";
import { KeyService, type SignResponse, type SignResult } from "./generated/dilmun/v1/keys_pb.js";
import type { Scheme } from "./key-id.js";
import { Key } from "./key.js";
import { type Signature, decodeSignature } from "./signature.js";

/** The largest number of inputs of signBatch. */
export const MAX_BATCH_SIZE = 256;
const MAX_CREATE_COUNT = 1_000_000;
const MAX_GROUP = 0xffff;
/** The agent's limit on a request, and what one input of a batch needs beside its message. */
const MAX_REQUEST_SIZE = 4 << 20;
const INPUT_OVERHEAD = 4 << 10;
/** The least number of a batch's inputs that the agent signs at a time. */
const MIN_BATCH_WINDOW = 32;
/** The number of keys for whose creation the agent gets REQUEST_LIFETIME_MS. */
const KEYS_PER_LIFETIME = 16_384;

/** The operation of each method that changes one key. */
const CHANGE_OPERATIONS = {
  refreshKey: "refresh_key",
  disableKey: "disable_key",
  enableKey: "enable_key",
  scheduleDeletion: "schedule_deletion",
  cancelDeletion: "cancel_deletion",
  setOwner: "set_owner",
  startRecovery: "start_recovery",
  cancelRecovery: "cancel_recovery",
};
export type ChangeMethod = keyof typeof CHANGE_OPERATIONS;

/** The validated arguments of one signature. */
export interface SignTask {
  scheme: Scheme;
  fields: RequestFields & { message: Uint8Array };
  options: AuthorizationOptions;
}

type SignRequest = SignTask["fields"] & { authorization?: { requestId: string } };

/** Carries out the calls of a DilmunClient. It trusts the agent, which holds the credential, verifies signatures and confirms keys. */
export class Agent {
  /** The ECDSA requests of this turn of the event loop. */
  #burst?: { requests: SignRequest[]; ended: Promise<void>; responses?: Map<SignRequest, Promise<SignResponse>> };

  /** @param allowsUnconfirmed Whether getKey returns one member's record while the group has no quorum. */
  constructor(
    readonly channel: Channel,
    private readonly allowsUnconfirmed: boolean,
  ) {}

  /** It is never cached, because the agent may restart with another credential. */
  getIdentity(signal?: AbortSignal) {
    return this.channel.callMethod(AgentService.method.getIdentity, {}, { signal });
  }

  async createKeys(scheme: Scheme, count: number, options: CreateOptions): Promise<Key[]> {
    const { requestId, group, owner, ownerType, label, signal } = options;
    checkRange("count", count, 1, MAX_CREATE_COUNT);
    checkRange("group", group ?? 0, 0, MAX_GROUP);
    checkRequestId(requestId);
    // Under another credential, the request ID would name other keys.
    const credentialId = requestId && (await this.getIdentity(signal)).credentialId;
    const request = { scheme, count, group, owner, ownerType, label, authorization: { credentialId, requestId } };
    const timeoutMs = REQUEST_LIFETIME_MS * Math.ceil(count / KEYS_PER_LIFETIME);
    const isIdempotent = (requestId ?? label) !== undefined;
    const { keys } = await this.channel
      .callMethod(KeyService.method.createKeys, request, { timeoutMs, signal, isIdempotent })
      .catch(markOutcomeUnknown);
    return keys.map((message) => new Key(message, true));
  }

  async findKey(scheme: Scheme, { label, signal }: Pick<CreateOptions, "label" | "signal">): Promise<Key> {
    const { key } = await this.channel.callMethod(AgentService.method.findKey, { scheme, label }, { signal });
    return new Key(key!, true);
  }

  async getKey(keyId: string, signal?: AbortSignal): Promise<Key> {
    const { key, isConfirmed } = this.allowsUnconfirmed
      ? await this.channel.callMethod(AgentService.method.readKey, { keyId }, { signal })
      : { ...(await this.channel.callMethod(KeyService.method.getKey, { keyId }, { signal })), isConfirmed: true };
    return new Key(key!, isConfirmed);
  }

  /** Returns up to count keys of a group, after keyId. */
  async listKeys(fields: { group: number; keyId?: string; count: number }, signal?: AbortSignal) {
    const { keys, hasMore } = await this.channel.callMethod(KeyService.method.listKeys, fields, { signal });
    return { keys: keys.map((message) => new Key(message, false)), hasMore };
  }

  /** The agent bounds a change, so the timeout only ends the wait for an agent that has stopped. */
  async changeKey(method: ChangeMethod, fields: RequestFields, options: AuthorizationOptions, signal?: AbortSignal) {
    const identity = await this.getIdentity(signal).catch(markOutcomeUnknown);
    const request = await authorizeRequest(identity, CHANGE_OPERATIONS[method], fields, options);
    const { key } = await this.channel
      .callMethod(KeyService.method[method], request, { timeoutMs: REQUEST_LIFETIME_MS, signal })
      .catch(markOutcomeUnknown);
    return new Key(key!, true);
  }

  async signMessage(task: SignTask, signal?: AbortSignal): Promise<Signature> {
    const request = await this.#buildSignRequest(task, signal);
    const response =
      task.scheme === "ecdsa-secp256k1" && !signal
        ? await this.#joinBurst(request)
        : await this.channel.callMethod(KeyService.method.sign, request, { signal });
    return decodeSignature(task.scheme, response);
  }

  /** An input whose ownerSigner fails is not sent. */
  async signBatch(tasks: SignTask[], signal?: AbortSignal): Promise<PromiseSettledResult<Signature>[]> {
    const builds = tasks.map((task) => this.#buildSignRequest(task, signal));
    const requests = (await Promise.allSettled(builds)).flatMap((build) => ("value" in build ? [build.value] : []));
    const responses = this.#sendBatches(requests, signal);
    const results = await Promise.allSettled(
      builds.map(async (build, index) => decodeSignature(tasks[index]!.scheme, await responses.get(await build)!)),
    );
    signal?.throwIfAborted();
    return results;
  }

  /**
   * bitcoinjs signs the inputs of a transaction with concurrent calls, which for ECDSA may together take longer than one
   * timeout. So many calls in one turn of the event loop become a batch, in which each has the timeout from its own start.
   */
  async #joinBurst(request: SignRequest): Promise<SignResponse> {
    const burst = (this.#burst ??= { requests: [], ended: new Promise<void>((resolve) => process.nextTick(resolve)) });
    burst.requests.push(request);
    await burst.ended;
    if (this.#burst === burst) this.#burst = undefined;
    if (burst.requests.length <= MIN_BATCH_WINDOW) return this.channel.callMethod(KeyService.method.sign, request, {});
    return (burst.responses ??= this.#sendBatches(burst.requests)).get(request)!;
  }

  #sendBatches(requests: SignRequest[], signal?: AbortSignal): Map<SignRequest, Promise<SignResponse>> {
    const maxMessageSize = requests.reduce((size, { message }) => Math.max(size, message.length), 0);
    const batchSize = Math.min(Math.floor(MAX_REQUEST_SIZE / (maxMessageSize + INPUT_OVERHEAD)), MAX_BATCH_SIZE);
    const timeoutMs = this.channel.timeoutMs * Math.ceil(Math.min(requests.length, batchSize) / MIN_BATCH_WINDOW);
    const responses = new Map<SignRequest, Promise<SignResponse>>();
    for (let start = 0; start < requests.length; start += batchSize) {
      const batch = { requests: requests.slice(start, start + batchSize) };
      const call = this.channel.callMethod(KeyService.method.signBatch, batch, { timeoutMs, signal });
      for (const [index, request] of batch.requests.entries())
        responses.set(
          request,
          call.then(({ results }) => decodeSignResult(results[index]!)),
        );
    }
    return responses;
  }

  async #buildSignRequest({ fields, options }: SignTask, signal?: AbortSignal): Promise<SignRequest> {
    if (options.ownerSigner) return authorizeRequest(await this.getIdentity(signal), "sign", fields, options);
    return { ...fields, authorization: options.requestId ? { requestId: options.requestId } : undefined };
  }
}

function decodeSignResult({ response, error, errorMessage }: SignResult): SignResponse {
  if (!response) throw decodeErrorDetail(error, errorMessage);
  return response;
}
