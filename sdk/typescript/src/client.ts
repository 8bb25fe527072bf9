import type { Interceptor } from "@connectrpc/connect";
import { AgentBackend } from "./agent.js";
import { checkType, readArray, readBytes, readObject, readOptions, readString } from "./arguments.js";
import type { RequestFields } from "./authorization.js";
import type { Backend, KeyMethod } from "./backend.js";
import { MAX_BATCH_SIZE, runBatch } from "./batch.js";
import { ClusterBackend } from "./cluster.js";
import type { CreateOptions } from "./creation.js";
import { DIGEST_SIZE, type Derivation, validateDerivation } from "./derivation.js";
import { DilmunError, checkArgument, checkRange, getErrorMessage } from "./errors.js";
import { type Scheme, checkSchemeName, parseKeyId } from "./key-id.js";
import type { Key } from "./key.js";
import { MAX_DELAY_MS, MIN_DELAY_MS } from "./owner-set.js";
import type { OwnerSigner } from "./owner.js";
import { type Profile, loadProfile, readProfile } from "./profile.js";
import { WINDOW_SIZES } from "./queue.js";
import type { Signature } from "./signature.js";

const DEFAULT_TIMEOUT_MS = 1900;
/** A request expires after 150 s. */
const MAX_TIMEOUT_MS = 120_000;
const MAX_MESSAGE_SIZE = 64 << 10;
const MAX_PAGE_SIZE = 1024;

export interface ClientOptions {
  /**
   * Bounds a signature or a read, retries included, and the time for which a change
   * waits for a quorum. With a quorum, a change may take 35 s. The default is 1,900.
   * For a signature that waits behind a burst of others, it counts from the end of that wait.
   */
  timeoutMs?: number;
  /** Connect interceptors that see every attempt, for example for tracing. */
  interceptors?: Interceptor[];
}

export interface CallOptions {
  signal?: AbortSignal;
}

export interface OwnerCallOptions extends CallOptions {
  /** Signs as the key's current owner, if the key has one. */
  ownerSigner?: OwnerSigner;
}

export interface SetOwnerOptions extends OwnerCallOptions {
  /** One signer for each owner that the key does not have yet, which proves that it has its private key. */
  newOwnerSigner: OwnerSigner | readonly OwnerSigner[];
}

export interface SignOptions extends Derivation, OwnerCallOptions {
  /** Appears in the signers' audit logs. The default is random. */
  requestId?: string;
}

/** The arguments of one call of sign. */
export interface SignInput extends Omit<SignOptions, "signal"> {
  keyId: string;
  message: Uint8Array;
}

export interface ListOptions extends CallOptions {
  /** The ID of the key after which the list starts. */
  afterKeyId?: string;
  /** The number of keys per request: at most 1,024, which is also the default. */
  pageSize?: number;
}

/**
 * A client of one cluster; one is enough for a process. It sends each request directly
 * to a member of the key's group, and hedges, fails over and retries by itself. It trusts no
 * single server: it verifies every signature against the key ID, and has 4 members confirm every key.
 * A client from openAgent leaves all of that to the agent.
 */
export class DilmunClient {
  readonly #backend: Backend;

  private constructor(backend: Backend) {
    this.#backend = backend;
  }

  /** Takes a profile or the path of one. It uses the network only if the profile has no topology. */
  static async open(source: Profile | string, options?: ClientOptions): Promise<DilmunClient> {
    const { timeoutMs, interceptors } = readClientOptions(options);
    checkArgument(Boolean(source), "the profile is missing; pass the path of profile.json");
    const profile = readProfile(typeof source === "string" ? await loadProfile(source) : source);
    return new DilmunClient(await ClusterBackend.open(profile, timeoutMs, interceptors));
  }

  /**
   * Takes the socket of `dilmun agent`, which holds the credential and does this client's routing and
   * verification at a fraction of the cost. A call waits up to timeoutMs for an agent that starts or restarts.
   */
  static async openAgent(socketPath: string, options?: Pick<ClientOptions, "timeoutMs">): Promise<DilmunClient> {
    const { timeoutMs, interceptors } = readClientOptions(options);
    checkArgument(interceptors.length === 0, "options has interceptors, which a client of the agent does not run");
    checkArgument(readString("socketPath", socketPath) !== "", "socketPath is empty; pass the agent's --socket");
    return new DilmunClient(await AgentBackend.open(socketPath, timeoutMs));
  }

  /** Closes the connections. Calls in flight fail. */
  close(): void {
    this.#backend.close();
  }

  /** Creates one key. See createKeys. */
  async createKey(scheme: Scheme, options?: CreateOptions): Promise<Key> {
    const [key] = await this.createKeys(scheme, 1, options);
    return key!;
  }

  /** Returns the confirmed record of the key that was created with a label, or fails with "key_not_found". */
  async findKey(scheme: Scheme, label: string, options?: { signal?: AbortSignal }): Promise<Key> {
    checkSchemeName(scheme);
    const fields = { label: readOptions({ label }).label, signal: readOptions(options).signal, findOnly: true };
    const [key] = await this.#backend.createKeys(scheme, 1, fields);
    return key!;
  }

  /**
   * Creates keys in parallel batches. 4 members have stored each returned key, and have attested that they
   * created it for this request. After an error some batches may exist; repeat the call with the same requestId.
   */
  async createKeys(scheme: Scheme, count: number, options?: CreateOptions): Promise<Key[]> {
    checkSchemeName(scheme);
    return this.#backend.createKeys(scheme, count, readOptions(options));
  }

  /**
   * Signs a whole message with an "ed25519" key, or a digest of 32 bytes with another.
   * The signature has been verified under the public key to which keyId is bound.
   */
  async sign(keyId: string, message: Uint8Array, options?: SignOptions): Promise<Signature> {
    return this.#signInput(readSignInput(keyId, message, options));
  }

  /**
   * Signs 1 to 256 inputs, such as those of one transaction, as fast as their groups admit them, and returns their
   * results in order. Each has timeoutMs from its own start. After "overloaded" or "no_quorum", the group's remaining
   * inputs get the same error. The call itself rejects only if it is aborted or, before it signs, for an invalid input.
   */
  async signBatch(inputs: readonly SignInput[], options?: CallOptions): Promise<PromiseSettledResult<Signature>[]> {
    const { signal } = readOptions(options);
    inputs = readArray("inputs", inputs);
    checkRange("the number of inputs", inputs.length, 1, MAX_BATCH_SIZE);
    const tasks = inputs.map((fields, index) => {
      try {
        const { keyId, message, ...inputOptions } = readObject("the input", fields);
        const input = readSignInput(keyId, message, inputOptions);
        return { group: input.id.group, run: (shared: AbortSignal) => this.#signInput(input, shared) };
      } catch (cause) {
        throw new DilmunError("invalid_argument", `inputs[${index}]: ${getErrorMessage(cause)}`, { cause });
      }
    });
    return runBatch(tasks, WINDOW_SIZES.ecdsa, signal);
  }

  /**
   * Returns the record on which 4 members agree, which includes every acknowledged change. If the
   * group has no quorum, it returns one member's record after the timeout, with isConfirmed false; the agent fails instead.
   */
  getKey(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#fetchKey("getKey", keyId, {}, options);
  }

  /**
   * Yields the cluster's keys in order of group, shard and slot. One member supplies
   * each page, so the keys are not confirmed, and the latest changes may be missing.
   */
  async *listKeys(options?: ListOptions): AsyncGenerator<Key> {
    let { afterKeyId, pageSize = MAX_PAGE_SIZE, signal } = readOptions(options);
    checkRange("pageSize", pageSize, 1, MAX_PAGE_SIZE);
    let group = afterKeyId === undefined ? 0 : parseKeyId(afterKeyId).group;
    do {
      const { keys, hasMore } = await this.#backend.fetchPage({ group, keyId: afterKeyId, count: pageSize }, signal);
      yield* keys;
      afterKeyId = hasMore ? keys.at(-1)?.id : undefined;
      if (!hasMore) group++;
    } while (afterKeyId !== undefined || group < (await this.#backend.getGroupCount(signal)));
  }

  /** Refreshes the shard of a key with new keys of every live member, and returns when 4 members have stored the new epoch. */
  refreshKey(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#fetchKey("refreshKey", keyId, {}, options);
  }

  /** Stops a key from signing. */
  disableKey(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#fetchKey("disableKey", keyId, {}, options);
  }

  /** Lets a disabled key sign again. */
  enableKey(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#fetchKey("enableKey", keyId, {}, options);
  }

  /** Disables a key now, and deletes it after delayMs, which is between 5 minutes and 365 days. */
  async scheduleDeletion(keyId: string, delayMs: number, options?: OwnerCallOptions): Promise<Key> {
    checkRange("delayMs", delayMs, MIN_DELAY_MS, MAX_DELAY_MS);
    return this.#fetchKey("scheduleDeletion", keyId, { deletionDelayMs: BigInt(delayMs) }, options);
  }

  /** Cancels a pending deletion. The key stays disabled. */
  cancelDeletion(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#fetchKey("cancelDeletion", keyId, {}, options);
  }

  /**
   * Replaces all owners and the recovery owner of a key with owner: a result of encodeOwner, encodePasskey or
   * encodeOwnerSet. For a key without an owner, the credential needs the operate role as well as the sign role.
   */
  setOwner(keyId: string, owner: Uint8Array, options: SetOwnerOptions): Promise<Key> {
    return this.#changeOwners("setOwner", keyId, owner, options);
  }

  /**
   * Makes owner, which has no recovery of its own, the key's owners after the key's recovery delay, unless an
   * owner cancels that. ownerSigner signs as the recovery owner, which stays. It replaces a pending recovery.
   */
  startRecovery(keyId: string, owner: Uint8Array, options: SetOwnerOptions): Promise<Key> {
    return this.#changeOwners("startRecovery", keyId, owner, options);
  }

  /** Ends a pending recovery. ownerSigner signs as any current owner. */
  cancelRecovery(keyId: string, options: OwnerCallOptions): Promise<Key> {
    return this.#fetchKey("cancelRecovery", keyId, {}, options);
  }

  async #changeOwners(method: KeyMethod, keyId: string, owner: Uint8Array, options: SetOwnerOptions): Promise<Key> {
    const fields = { owner: readBytes("owner", owner) };
    const { newOwnerSigner } = readOptions(options);
    checkArgument(
      newOwnerSigner !== undefined,
      "options.newOwnerSigner is missing; the new owner must sign the request",
    );
    return this.#fetchKey(method, keyId, fields, options, [newOwnerSigner].flat());
  }

  async #signInput(
    { id, fields, options }: ReturnType<typeof readSignInput>,
    signal = options.signal,
  ): Promise<Signature> {
    signal?.throwIfAborted();
    return this.#backend.signMessage(id, fields, {
      ownerSigner: options.ownerSigner,
      requestId: options.requestId,
      signal,
    });
  }

  async #fetchKey(
    method: KeyMethod,
    keyId: string,
    fields: RequestFields,
    options?: OwnerCallOptions,
    newOwnerSigners?: OwnerSigner[],
  ): Promise<Key> {
    const { ownerSigner, signal } = readOptions(options);
    parseKeyId(keyId);
    return this.#backend.fetchKey(method, { ...fields, keyId }, { ownerSigner, newOwnerSigners, signal });
  }
}

function readClientOptions(options: ClientOptions | undefined): Required<ClientOptions> {
  const { timeoutMs = DEFAULT_TIMEOUT_MS, interceptors = [] } = readOptions(options);
  checkRange("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS);
  return { timeoutMs, interceptors };
}

/** Returns validated copies, which let the caller reuse its buffers as soon as its call returns a promise. */
function readSignInput(keyId: string, message: Uint8Array, options: SignOptions | undefined) {
  message = readBytes("message", message);
  options = readOptions(options);
  const id = parseKeyId(keyId);
  const { scheme } = id;
  checkArgument(
    message.length <= MAX_MESSAGE_SIZE,
    `message has ${message.length} bytes, expected at most ${MAX_MESSAGE_SIZE}`,
  );
  checkArgument(
    scheme === "ed25519" || message.length === DIGEST_SIZE,
    `message has ${message.length} bytes, but scheme ${scheme} signs a digest of exactly ${DIGEST_SIZE} bytes`,
  );
  validateDerivation(scheme, options);
  const { path = [], taproot, merkleRoot } = options;
  return { id, fields: { keyId, message, path: [...path], taproot, merkleRoot }, options };
}

export function checkClient(client: DilmunClient): void {
  checkType(typeof client?.sign === "function", "client", client, "the awaited result of DilmunClient.open");
}
