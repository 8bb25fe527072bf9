import { randomUUID } from "node:crypto";
import { OPTION_NAMES, checkType, readArray, readBytes, readObject, readOptions, readString } from "./arguments.js";
import {
  REQUEST_LIFETIME_MS,
  type RequestFields,
  authorizeRequest,
  checkRequestId,
  fetchIdentity,
} from "./authorization.js";
import { Channel } from "./channel.js";
import { DIGEST_SIZE, type Derivation, validateDerivation } from "./derivation.js";
import { DilmunError, checkArgument, checkRange, getErrorMessage, markOutcomeUnknown } from "./errors.js";
import { AgentService } from "./generated/dilmun/v1/agent_pb.js";
import { KeyService } from "./generated/dilmun/v1/keys_pb.js";
import { type ImportInput, importKeys } from "./import.js";
import { type Scheme, checkSchemeName, parseKeyId } from "./key-id.js";
import { Key } from "./key.js";
import { MAX_DELAY_MS, MIN_DELAY_MS } from "./owner-set.js";
import type { OwnerSigner, OwnerType } from "./owner.js";
import { PrivateAgent } from "./private-agent.js";
import { type Profile, loadProfile, readProfile } from "./profile.js";
import { delegate } from "./session.js";
import type { Signature } from "./signature.js";
import { MAX_BATCH_SIZE, SignSender, type SignTask } from "./signing.js";
import { SocketAgent } from "./socket-agent.js";

const DEFAULT_TIMEOUT_MS = 1900;
/** A request expires after 150 s. */
const MAX_TIMEOUT_MS = 120_000;
const MAX_MESSAGE_SIZE = 64 << 10;
const MAX_PAGE_SIZE = 1024;
const MAX_CREATE_COUNT = 1_000_000;
const MAX_GROUP = 0xffff;
/** The number of keys for whose creation the agent gets REQUEST_LIFETIME_MS. */
const KEYS_PER_LIFETIME = 16_384;
const SIGN_OPTION_NAMES = ["path", "taproot", "merkleRoot", "ownerSigner", "requestId"] as const;
const OWNER_OPTION_NAMES = ["ownerSigner", "signal"] as const;

/** A method that changes one key. Its operation is its name in snake case. */
type ChangeMethod = Exclude<keyof typeof KeyService.method, "createKeys" | "getKey" | "listKeys" | `sign${string}`>;

export interface ClientOptions {
  /**
   * Bounds a signature or a read, retries included, and the time for which a change
   * waits for a quorum. With a quorum, a change may take 35 s. The default is 1,900.
   */
  timeoutMs?: number;
}

export interface CallOptions {
  signal?: AbortSignal;
}

export interface NamespaceOptions extends CallOptions {
  /** The default is the profile's namespace. A list has all that the credential covers. */
  namespace?: string;
}

export interface CreateOptions extends NamespaceOptions {
  /**
   * Names the keys for good: a repetition with the same credential returns
   * the same keys, or "conflict" if its scheme, count or owner differs.
   */
  requestId?: string;
  /**
   * Names one key of the scheme for good, whatever the credential: findKey and a repetition
   * return that key. A repetition with another owner gets "conflict". If requestId names a key already, that key gets the label.
   */
  label?: string;
  /** A result of encodeOwner. Signing then needs the owner's signature too. */
  owner?: Uint8Array;
  /** The type of owner. Without it, an owner that could be a secp256k1 key is refused. */
  ownerType?: OwnerType;
  /** Signers of owner's elements. They sign the creation, so that a mistaken owner locks no key. Pass all that can sign now. */
  newOwnerSigner?: OwnerSigner | readonly OwnerSigner[];
  /** Puts all keys into one group. By default they are spread over all groups. */
  group?: number;
}

export interface OwnerCallOptions extends CallOptions {
  /** Signs as the key's current owner, if the key has one. */
  ownerSigner?: OwnerSigner;
}

export interface SetOwnerOptions extends OwnerCallOptions {
  /** One signer for each owner that the key does not have yet, which proves that it has its private key. */
  newOwnerSigner: OwnerSigner | readonly OwnerSigner[];
  /** setOwner needs it if the key has a recovery owner and owner has none. */
  removeRecoveryOwner?: boolean;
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

export interface ListOptions extends NamespaceOptions {
  /** The ID of the key after which the list starts. */
  afterKeyId?: string;
  /** The number of keys per request: at most 1,024, which is also the default. */
  pageSize?: number;
}

/**
 * A client of one cluster; one is enough for a process. An agent, which is the Go SDK in another process, does its routing,
 * hedging and failover. That trusts no single server: it verifies every signature against the key ID, and has 4 members confirm every key.
 */
export class DilmunClient {
  readonly #channel: Channel;
  readonly #signSender: SignSender;
  /** Whether getKey returns one member's record while the group has no quorum. */
  readonly #allowsUnconfirmed: boolean;

  private constructor(channel: Channel, allowsUnconfirmed: boolean) {
    this.#channel = channel;
    this.#signSender = new SignSender(channel);
    this.#allowsUnconfirmed = allowsUnconfirmed;
  }

  /**
   * Takes a profile or the path of one, and starts a private agent, which it restarts if it dies.
   * The agent ends with close or with this process. It uses the network only if the profile has no topology.
   */
  static async open(source: Profile | string, options?: ClientOptions): Promise<DilmunClient> {
    const timeoutMs = readTimeout(options);
    checkArgument(Boolean(source), "the profile is missing; pass the path of profile.json");
    const profile = readProfile(typeof source === "string" ? await loadProfile(source) : source);
    const channel = new Channel(new PrivateAgent(profile, timeoutMs), timeoutMs);
    await channel.connect().catch((cause: unknown) => {
      throw cause instanceof DilmunError ? cause : channel.wrapFailure(cause);
    });
    return new DilmunClient(channel, true);
  }

  /**
   * Takes the socket of `dilmun agent`, which holds the credential and may serve several
   * processes. A call waits up to timeoutMs for an agent that starts or restarts.
   */
  static async openAgent(socketPath: string, options?: ClientOptions): Promise<DilmunClient> {
    const timeoutMs = readTimeout(options);
    checkArgument(readString("socketPath", socketPath) !== "", "socketPath is empty; pass the agent's --socket");
    const channel = new Channel(new SocketAgent(socketPath), timeoutMs);
    await fetchIdentity(channel).catch((error: unknown) => {
      channel.close();
      throw error;
    });
    return new DilmunClient(channel, false);
  }

  /** Ends a private agent, or the connection to another. Calls in flight fail. */
  close(): void {
    this.#channel.close();
  }

  /** Creates one key. See createKeys. */
  async createKey(scheme: Scheme, options?: CreateOptions): Promise<Key> {
    const [key] = await this.createKeys(scheme, 1, options);
    return key!;
  }

  /** Returns the confirmed record of the key that was created with a label, or fails with "key_not_found". */
  async findKey(scheme: Scheme, label: string, options?: NamespaceOptions): Promise<Key> {
    checkSchemeName(scheme);
    const { namespace, signal } = readOptions(options, ["namespace", "signal"]);
    const request = { scheme, namespace, label: readOptions({ label }, ["label"]).label };
    const { key } = await this.#channel.callMethod(AgentService.method.findKey, request, { signal });
    return new Key(key!, true);
  }

  /**
   * Creates keys in parallel batches. 4 members have stored each returned key, and have attested that they
   * created it for this request. After an error some batches may exist; repeat the call with the same requestId.
   */
  async createKeys(scheme: Scheme, count: number, options?: CreateOptions): Promise<Key[]> {
    checkSchemeName(scheme);
    const fields = readOptions(options, [
      "label",
      "namespace",
      "requestId",
      "owner",
      "ownerType",
      "newOwnerSigner",
      "group",
      "signal",
    ]);
    for (const name of ["label", "namespace", "requestId", "owner"] as const) {
      // An unset variable would otherwise give a key that cannot be found again, or that has no owner.
      const isGiven = name in fields || (name !== "requestId" && options?.[name] === null);
      checkArgument(!isGiven || fields[name] !== undefined, `${name} is empty; omit it, or give it a value`);
    }
    const { requestId, group, owner, ownerType, label, signal } = fields;
    checkRange("count", count, 1, MAX_CREATE_COUNT);
    checkRange("group", group ?? 0, 0, MAX_GROUP);
    checkRequestId(requestId);
    const newOwnerSigners = [fields.newOwnerSigner ?? []].flat();
    const isSigned = newOwnerSigners.length > 0;
    checkArgument(!isSigned || owner !== undefined, "newOwnerSigner needs the option owner");
    // Under another credential, the request ID would name other keys.
    const identity = requestId || isSigned ? await fetchIdentity(this.#channel, signal) : undefined;
    const namespace = fields.namespace ?? identity?.namespace;
    const creation = { scheme, count, group, owner, ownerType, label, namespace };
    const request = isSigned
      ? await authorizeRequest(this.#channel, identity!, "create_keys", creation, {
          requestId: requestId ?? (await this.#generateRequestId(creation, identity!.groupCount, signal)),
          newOwnerSigners,
          signal,
        })
      : { ...creation, authorization: { credentialId: identity?.credentialId, requestId } };
    const timeoutMs = REQUEST_LIFETIME_MS * Math.ceil(count / KEYS_PER_LIFETIME);
    const isIdempotent = isSigned || (requestId ?? label) !== undefined;
    const { keys } = await this.#channel
      .callMethod(KeyService.method.createKeys, request, { timeoutMs, signal, isIdempotent })
      .catch(markOutcomeUnknown);
    return keys.map((message) => new Key(message, true));
  }

  /** Returns the ID of a signed creation. Without a label it selects the home group, so the agent names one with a quorum. */
  async #generateRequestId(
    { scheme, count, group, label, namespace }: { scheme: Scheme; count: number } & CreateOptions,
    groupCount: number,
    signal?: AbortSignal,
  ): Promise<string> {
    if (label !== undefined || groupCount < 2) return `generated:${randomUUID()}`;
    const { authorization } = await this.#channel.callMethod(
      AgentService.method.buildStatement,
      { request: { case: "createKeys", value: { scheme, count, group, namespace } } },
      { timeoutMs: REQUEST_LIFETIME_MS, signal, isIdempotent: true },
    );
    const requestId = authorization?.requestId;
    checkArgument(requestId !== undefined, "the agent has generated no request ID");
    checkRequestId(requestId);
    return requestId!;
  }

  /** Imports one key. See importKeys. */
  async importKey(input: ImportInput, options?: CallOptions): Promise<Key> {
    const [result] = await this.importKeys([input], options);
    if (result!.status === "rejected") throw result!.reason;
    return result!.value;
  }

  /**
   * Stores 1 to 4,096 existing keys, which keep their addresses. No server learns them, but the agent does. It needs the role
   * "import", and a group whose 7 members all run. A label that has another key is rejected with "conflict".
   * After an error of the call some keys may exist; repeat it, which returns those and imports the others.
   */
  async importKeys(inputs: readonly ImportInput[], options?: CallOptions): Promise<PromiseSettledResult<Key>[]> {
    return importKeys(this.#channel, inputs, readOptions(options, ["signal"]).signal);
  }

  /**
   * Signs a whole message with an "ed25519" key, or a digest of 32 bytes with another.
   * The signature has been verified under the public key to which keyId is bound.
   */
  async sign(keyId: string, message: Uint8Array, options?: SignOptions): Promise<Signature> {
    const { signal, ...signOptions } = readOptions(options, [...SIGN_OPTION_NAMES, "signal"]);
    return this.#signSender.signMessage(readSignInput(keyId, message, signOptions), signal);
  }

  /**
   * Signs 1 to 256 inputs, such as those of one transaction, as fast as their groups admit them, and returns their
   * results in order. Each has timeoutMs from its own start. After "overloaded" or "no_quorum", the group's remaining
   * inputs get the same error. The call itself rejects only if it is aborted or, before it signs, for an invalid input.
   */
  async signBatch(inputs: readonly SignInput[], options?: CallOptions): Promise<PromiseSettledResult<Signature>[]> {
    const { signal } = readOptions(options, ["signal"]);
    inputs = readArray("inputs", inputs);
    checkRange("the number of inputs", inputs.length, 1, MAX_BATCH_SIZE);
    const tasks = inputs.map((fields, index) => {
      try {
        const { keyId, message, ...inputOptions } = readObject("the input", fields, [
          "keyId",
          "message",
          ...OPTION_NAMES,
        ]);
        return readSignInput(keyId, message, readOptions(inputOptions, SIGN_OPTION_NAMES));
      } catch (cause) {
        throw new DilmunError("invalid_argument", `inputs[${index}]: ${getErrorMessage(cause)}`, { cause });
      }
    });
    return this.#signSender.signBatch(tasks, signal);
  }

  /**
   * Returns the record on which 4 members agree, which includes every acknowledged change. If the
   * group has no quorum, it returns one member's record after the timeout, with isConfirmed false, or after openAgent fails.
   */
  async getKey(keyId: string, options?: CallOptions): Promise<Key> {
    parseKeyId(keyId);
    const { signal } = readOptions(options, ["signal"]);
    const { key, isConfirmed } = this.#allowsUnconfirmed
      ? await this.#channel.callMethod(AgentService.method.readKey, { keyId }, { signal })
      : { ...(await this.#channel.callMethod(KeyService.method.getKey, { keyId }, { signal })), isConfirmed: true };
    return new Key(key!, isConfirmed);
  }

  /**
   * Yields the cluster's keys in order of group, shard and slot. One member supplies
   * each page, so the keys are not confirmed. It first catches up with 3 peers, so a page needs a quorum.
   */
  async *listKeys(options?: ListOptions): AsyncGenerator<Key> {
    let {
      afterKeyId,
      pageSize = MAX_PAGE_SIZE,
      namespace,
      signal,
    } = readOptions(options, ["afterKeyId", "namespace", "pageSize", "signal"]);
    checkRange("pageSize", pageSize, 1, MAX_PAGE_SIZE);
    let group = afterKeyId === undefined ? 0 : parseKeyId(afterKeyId).group;
    do {
      const request = { group, keyId: afterKeyId, count: pageSize, namespace };
      const { keys, hasMore } = await this.#channel.callMethod(KeyService.method.listKeys, request, { signal });
      yield* keys.map((message) => new Key(message, false));
      afterKeyId = hasMore ? keys.at(-1)?.keyId : undefined;
      if (!hasMore) group++;
    } while (afterKeyId !== undefined || group < (await fetchIdentity(this.#channel, signal)).groupCount);
  }

  /** Refreshes the shard of a key with new keys of every live member, and returns when 4 members have stored the new epoch. */
  async refreshKey(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#changeKey("refreshKey", keyId, {}, readOptions(options, ["signal"]));
  }

  /** Stops a key from signing. */
  async disableKey(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#changeKey("disableKey", keyId, {}, readOptions(options, ["signal"]));
  }

  /** Lets a disabled key sign again. */
  async enableKey(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#changeKey("enableKey", keyId, {}, readOptions(options, ["signal"]));
  }

  /** Disables a key now, and deletes it after delayMs, which is between 5 minutes and 365 days. */
  async scheduleDeletion(keyId: string, delayMs: number, options?: OwnerCallOptions): Promise<Key> {
    checkRange("delayMs", delayMs, MIN_DELAY_MS, MAX_DELAY_MS);
    return this.#changeKey(
      "scheduleDeletion",
      keyId,
      { deletionDelayMs: BigInt(delayMs) },
      readOptions(options, OWNER_OPTION_NAMES),
    );
  }

  /** Cancels a pending deletion. The key stays disabled. */
  async cancelDeletion(keyId: string, options?: CallOptions): Promise<Key> {
    return this.#changeKey("cancelDeletion", keyId, {}, readOptions(options, ["signal"]));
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
  async cancelRecovery(keyId: string, options: OwnerCallOptions): Promise<Key> {
    return this.#changeKey("cancelRecovery", keyId, {}, readOptions(options, OWNER_OPTION_NAMES));
  }

  /**
   * Returns a certificate for createSessionSigner, with which a session key signs in place of the owner for up to 30 days.
   * It can change nothing. sessionPublicKey is a result of encodeOwner. The call needs the role "read", and stores nothing.
   */
  async delegate(
    keyId: string,
    sessionPublicKey: Uint8Array,
    expiresInMs: number,
    options: OwnerCallOptions,
  ): Promise<Uint8Array> {
    parseKeyId(keyId);
    const publicKey = readBytes("sessionPublicKey", sessionPublicKey);
    return delegate(this.#channel, keyId, publicKey, expiresInMs, readOptions(options, OWNER_OPTION_NAMES));
  }

  /** Ends all sessions of a key, and changes nothing else. ownerSigner signs as any current owner. */
  async revokeSessions(keyId: string, options: OwnerCallOptions): Promise<Key> {
    return this.#changeKey("revokeSessions", keyId, {}, readOptions(options, OWNER_OPTION_NAMES));
  }

  async #changeOwners(method: ChangeMethod, keyId: string, owner: Uint8Array, options: SetOwnerOptions): Promise<Key> {
    const { newOwnerSigner, removeRecoveryOwner, ...callOptions } = readOptions(options, [
      ...OWNER_OPTION_NAMES,
      "newOwnerSigner",
      "removeRecoveryOwner",
    ]);
    const fields = { owner: readBytes("owner", owner), removeRecoveryOwner };
    checkArgument(
      newOwnerSigner !== undefined,
      "options.newOwnerSigner is missing; the new owner must sign the request",
    );
    return this.#changeKey(method, keyId, fields, callOptions, [newOwnerSigner].flat());
  }

  async #changeKey(
    method: ChangeMethod,
    keyId: string,
    fields: Omit<RequestFields, "keyId">,
    { ownerSigner, signal }: OwnerCallOptions,
    newOwnerSigners?: OwnerSigner[],
  ): Promise<Key> {
    parseKeyId(keyId);
    const identity = await fetchIdentity(this.#channel, signal).catch(markOutcomeUnknown);
    const operation = method.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
    const request = await authorizeRequest(
      this.#channel,
      identity,
      operation,
      { ...fields, keyId },
      { ownerSigner, newOwnerSigners, signal },
    );
    // The agent bounds a change, so the timeout only ends the wait for an agent that has stopped.
    const { key } = await this.#channel
      .callMethod(KeyService.method[method], request, { timeoutMs: REQUEST_LIFETIME_MS, signal })
      .catch(markOutcomeUnknown);
    return new Key(key!, true);
  }
}

function readTimeout(options: ClientOptions | undefined): number {
  const { timeoutMs = DEFAULT_TIMEOUT_MS } = readOptions(options, ["timeoutMs"]);
  checkRange("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS);
  return timeoutMs;
}

/** Returns validated copies, which let the caller reuse its buffers as soon as its call returns a promise. */
function readSignInput(keyId: string, message: Uint8Array, options: SignOptions): SignTask {
  message = readBytes("message", message);
  checkRequestId(options.requestId);
  const { scheme } = parseKeyId(keyId);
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
  return { scheme, fields: { keyId, message, path: [...path], taproot, merkleRoot }, options };
}

export function checkClient(client: DilmunClient): void {
  checkType(typeof client?.sign === "function", "client", client, "the awaited result of DilmunClient.open");
}
