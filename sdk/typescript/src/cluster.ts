import type { Interceptor } from "@connectrpc/connect";
import { Authorizer } from "./authorization.js";
import {
  type Backend,
  KEY_OPERATIONS,
  type KeyFields,
  type KeyMethod,
  type KeyPage,
  type RequestOptions,
  type SignFields,
} from "./backend.js";
import { runCall } from "./call.js";
import { KeyConfirmer } from "./confirmation.js";
import { type CreateOptions, Creation } from "./creation.js";
import { DilmunError } from "./errors.js";
import { type KeyId, type Scheme, parseKeyId } from "./key-id.js";
import { type Key, decodeKeys } from "./key.js";
import type { Profile } from "./profile.js";
import { WINDOW_SIZES, getSignClass, memoizeByFlow } from "./queue.js";
import { Router } from "./router.js";
import { type Signature, verifySignResponse } from "./signature.js";
import { type GroupActivity, Throttle } from "./throttle.js";

/** Holds the credential, and asks the members of the cluster. It trusts no single one. */
export class ClusterBackend implements Backend {
  readonly #router: Router;
  readonly #authorizer: Authorizer;
  readonly #confirmer: KeyConfirmer;
  readonly #getThrottle: (id: KeyId) => Throttle;

  private constructor(router: Router, { credentialId, credentialKey }: Profile) {
    this.#router = router;
    this.#authorizer = new Authorizer(router.topology.clusterId, credentialId, credentialKey);
    this.#confirmer = new KeyConfirmer(router);
    const activities: GroupActivity[] = [];
    this.#getThrottle = memoizeByFlow((id) => {
      const activity = (activities[id.group] ??= { answerMs: -Infinity });
      return new Throttle(WINDOW_SIZES[getSignClass(id)], activity, router.timeoutMs, () => router.hasQuorum(id.group));
    });
  }

  static async open(profile: Profile, timeoutMs: number, interceptors: Interceptor[]): Promise<ClusterBackend> {
    const router = new Router(profile, timeoutMs, interceptors);
    try {
      if (profile.topologyDocument) router.adoptTopology(profile.topologyDocument);
      else await router.pollTopology();
      return new ClusterBackend(router, profile);
    } catch (error) {
      router.close();
      throw error;
    }
  }

  close(): void {
    this.#router.close();
  }

  async getGroupCount(): Promise<number> {
    return this.#router.topology.groups.length;
  }

  createKeys(scheme: Scheme, count: number, options: CreateOptions): Promise<Key[]> {
    return new Creation(this.#router, this.#authorizer, this.#confirmer, scheme, options).createKeys(count);
  }

  async signMessage(id: KeyId, fields: SignFields, options: RequestOptions): Promise<Signature> {
    const { keyId, message } = fields;
    const { signal } = options;
    const authorizeRequest = () => this.#authorizer.authorizeRequest("sign", fields, options);
    // An owner may take minutes, and so signs outside the window. Otherwise a refusal by the queue costs no signature.
    const ownerRequest = options.ownerSigner && (await authorizeRequest());
    const group = await this.#locateKey(keyId, id);
    const throttle = this.#getThrottle(id);
    return throttle.runSignature(keyId, signal, async () => {
      const { body } = ownerRequest ?? (await authorizeRequest());
      return runCall(this.#router, {
        group,
        callClass: getSignClass(id),
        throttle,
        signal,
        send: async (node, attempt) => verifySignResponse(id, message, fields, await node.keys.sign(body, attempt)),
      });
    });
  }

  async fetchKey(method: KeyMethod, fields: KeyFields, options: RequestOptions): Promise<Key> {
    const group = await this.#locateKey(fields.keyId);
    const request = await this.#authorizer.authorizeRequest(KEY_OPERATIONS[method], fields, options);
    const isRead = method === "getKey";
    const [key] = await this.#confirmer.fetchKeys({
      group,
      request,
      callClass: isRead ? "read" : "write",
      allowsUnconfirmed: isRead,
      signal: options.signal,
      send: (node, attempt) => node.keys[method](request.body, attempt),
    });
    return key!;
  }

  async fetchPage(fields: { group: number; keyId?: string; count: number }, signal?: AbortSignal): Promise<KeyPage> {
    const { group, keyId, count } = fields;
    if (keyId !== undefined) await this.#locateKey(keyId);
    const { body } = await this.#authorizer.authorizeRequest("list_keys", fields);
    return runCall(this.#router, {
      group,
      callClass: "read",
      signal,
      async send(node, attempt) {
        const { keys, hasMore } = await node.keys.listKeys(body, attempt);
        if (keys.length > count || (hasMore && keys.length === 0))
          throw new Error(`the page has ${keys.length} keys, expected 1 to ${count}`);
        return { keys: decodeKeys(group, keys), hasMore };
      },
    });
  }

  /** Returns the key's group, and makes sure that the client's topology has it. */
  async #locateKey(keyId: string, { group } = parseKeyId(keyId)): Promise<number> {
    if (await this.#router.findGroup(group)) return group;
    const groupCount = this.#router.topology.groups.length;
    throw new DilmunError(
      "key_not_found",
      `key ${keyId} is in group ${group}, but the cluster has ${groupCount} groups; check the profile`,
    );
  }
}
