import type { DescMessage, DescMethodUnary, MessageInitShape } from "@bufbuild/protobuf";
import { AgentChannel } from "./agent-channel.js";
import { Authorizer, REQUEST_LIFETIME_MS } from "./authorization.js";
import {
  type Backend,
  KEY_OPERATIONS,
  type KeyFields,
  type KeyMethod,
  type KeyPage,
  type RequestOptions,
  type SignFields,
} from "./backend.js";
import type { CreationFields } from "./creation.js";
import { DilmunError, checkRange, setOutcome } from "./errors.js";
import { AgentService } from "./generated/dilmun/v1/agent_pb.js";
import { KeyService } from "./generated/dilmun/v1/keys_pb.js";
import type { KeyId, Scheme } from "./key-id.js";
import { Key, decodeKeys } from "./key.js";
import { SignQueue, WINDOW_SIZES, getSignClass, memoizeByFlow } from "./queue.js";
import { type Signature, decodeSignature } from "./signature.js";

const MAX_CREATE_COUNT = 16_384;
const MAX_GROUP = 0xffff;

/** Asks `dilmun agent`, and trusts it: the agent holds the credential, verifies signatures and confirms keys. */
export class AgentBackend implements Backend {
  /** The agent paces the group. These queues only bound the connections to it. */
  readonly #getQueue = memoizeByFlow((id) => new SignQueue(WINDOW_SIZES[getSignClass(id)], this.timeoutMs));

  private constructor(
    private readonly channel: AgentChannel,
    private readonly authorizer: Authorizer,
    private readonly timeoutMs: number,
  ) {}

  static async open(socketPath: string, timeoutMs: number): Promise<AgentBackend> {
    const channel = new AgentChannel(socketPath, timeoutMs);
    const { clusterId, credentialId } = await channel.callMethod(AgentService.method.getIdentity, {}, { timeoutMs });
    return new AgentBackend(channel, new Authorizer(clusterId, credentialId), timeoutMs);
  }

  close(): void {
    this.channel.close();
  }

  async getGroupCount(signal?: AbortSignal): Promise<number> {
    return (await this.#sendRequest(AgentService.method.getIdentity, {}, signal)).groupCount;
  }

  async createKeys(scheme: Scheme, count: number, options: CreationFields): Promise<Key[]> {
    const { requestId, group, owner, ownerType, label, findOnly, signal } = options;
    checkRange("count", count, 1, MAX_CREATE_COUNT);
    checkRange("group", group ?? 0, 0, MAX_GROUP);
    const request = { scheme, count, group, owner, ownerType, label, findOnly, authorization: { requestId } };
    const { keys } = await this.#sendChange(
      KeyService.method.createKeys,
      request,
      signal,
      (requestId ?? label) !== undefined,
    );
    return keys.map((message) => new Key(message, true));
  }

  async signMessage(id: KeyId, fields: SignFields, options: RequestOptions): Promise<Signature> {
    const { ownerSigner, requestId, signal } = options;
    const request = ownerSigner
      ? (await this.authorizer.authorizeRequest("sign", fields, options)).body
      : { ...fields, authorization: { requestId } };
    const response = await this.#getQueue(id).runSignature(fields.keyId, signal, () =>
      this.#sendRequest(KeyService.method.sign, request, signal),
    );
    return decodeSignature(id.scheme, response, Uint8Array.from(response.publicKey));
  }

  async fetchKey(method: KeyMethod, fields: KeyFields, options: RequestOptions): Promise<Key> {
    // A fixed request ID and expiry make a repetition a copy of the same change.
    const { body } = await this.authorizer.authorizeRequest(KEY_OPERATIONS[method], fields, options);
    const { key } = await (method === "getKey"
      ? this.#sendRequest(KeyService.method.getKey, body, options.signal)
      : this.#sendChange(KeyService.method[method], body, options.signal, true));
    return new Key(key!, true);
  }

  async fetchPage(fields: { group: number; keyId?: string; count: number }, signal?: AbortSignal): Promise<KeyPage> {
    const { keys, hasMore } = await this.#sendRequest(KeyService.method.listKeys, fields, signal);
    return { keys: decodeKeys(fields.group, keys), hasMore };
  }

  #sendRequest<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    signal: AbortSignal | undefined,
  ) {
    return this.channel.callMethod(method, request, { timeoutMs: this.timeoutMs, signal });
  }

  /** The agent bounds a change, so the timeout only ends the wait for an agent that has stopped. */
  async #sendChange<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    signal: AbortSignal | undefined,
    isIdempotent: boolean,
  ) {
    try {
      return await this.channel.callMethod(method, request, { timeoutMs: REQUEST_LIFETIME_MS, signal, isIdempotent });
    } catch (error) {
      throw error instanceof DilmunError && error.outcome !== "rejected" ? setOutcome(error, "unknown") : error;
    }
  }
}
