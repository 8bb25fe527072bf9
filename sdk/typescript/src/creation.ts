import { randomUUID } from "node:crypto";
import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { type Authorizer, MAX_REQUEST_ID_LENGTH, checkRequestId } from "./authorization.js";
import type { KeyConfirmer } from "./confirmation.js";
import { computeSha256 } from "./crypto.js";
import { checkArgument, checkRange, getErrorCode } from "./errors.js";
import { SCHEMES, type Scheme } from "./key-id.js";
import type { Key } from "./key.js";
import type { OwnerType } from "./owner.js";
import type { Router } from "./router.js";

const MAX_CREATE_COUNT = 1_000_000;
/** The characters of a request ID that hold the number of a batch. */
const BATCH_SUFFIX_LENGTH = 16;
const MIN_BATCH_SIZE = 16;
const BATCHES_PER_GROUP = 2;
/** How long a batch of a bulk creation waits for its group to generate keys, which keeps the groups evenly filled. */
const BULK_REDIRECT_DELAY_MS = 10_000;
/** How long a batch waits for the last group that it can use. */
const CAPACITY_TIMEOUT_MS = 20_000;
/** Keeps an election from ending a creation of which a batch has succeeded. */
const QUORUM_RETRY_TIMEOUT_MS = 10_000;
const RETRY_DELAY_MS = 100;

export interface CreateOptions {
  /** Makes the call idempotent: a repetition with the same credential, parameters and number of groups returns the same keys. */
  requestId?: string;
  /** A result of encodeOwner. Signing then needs the owner's signature too. */
  owner?: Uint8Array;
  /** The type of owner. Without it, an owner that could be a secp256k1 key is refused. */
  ownerType?: OwnerType;
  /** Puts all keys into one group. By default they are spread over all groups. */
  group?: number;
  signal?: AbortSignal;
}

/**
 * One call of createKeys. The batch size, the request IDs and the order of the
 * groups are those of the Go SDK, so either can repeat a call of the other.
 */
export class Creation {
  readonly #requestId: string;
  /** If the caller may repeat the call, a batch stays with a group until that group has answered "redirected". */
  readonly #isRepeatable: boolean;
  readonly #controller = new AbortController();
  #isBulk = false;
  #hasProgress = false;

  constructor(
    private readonly router: Router,
    private readonly authorizer: Authorizer,
    private readonly confirmer: KeyConfirmer,
    private readonly scheme: Scheme,
    private readonly options: CreateOptions,
  ) {
    checkArgument(SCHEMES.includes(scheme), `scheme is "${scheme}", expected one of ${SCHEMES.join(", ")}`);
    this.#isRepeatable = options.requestId !== undefined;
    this.#requestId = options.requestId ?? randomUUID();
    checkRequestId(this.#requestId, MAX_REQUEST_ID_LENGTH - BATCH_SUFFIX_LENGTH);
    setMaxListeners(0, this.#controller.signal);
  }

  async createKeys(count: number): Promise<Key[]> {
    checkRange("count", count, 1, MAX_CREATE_COUNT);
    const groups = await this.#listGroups();
    const batchSize = Math.min(
      Math.max(Math.ceil(count / groups.length), MIN_BATCH_SIZE),
      this.router.topology.shardSize,
    );
    this.#isBulk = count > batchSize;
    const batches: Key[][] = [];
    let nextIndex = 0;
    const runWorker = async () => {
      while (nextIndex * batchSize < count) {
        const index = nextIndex++;
        batches[index] = await this.#createBatch(groups, index, Math.min(batchSize, count - index * batchSize));
      }
    };
    const { signal } = this.options;
    const abortBatches = () => this.#controller.abort(signal?.reason);
    signal?.throwIfAborted();
    signal?.addEventListener("abort", abortBatches);
    try {
      await Promise.all(Array.from({ length: BATCHES_PER_GROUP * groups.length }, runWorker));
    } finally {
      signal?.removeEventListener("abort", abortBatches);
      abortBatches();
    }
    return batches.flat();
  }

  /** Returns the usable groups, starting with that of the first batch. */
  async #listGroups(): Promise<number[]> {
    if (this.options.group !== undefined) {
      await this.router.findGroup(this.options.group);
      checkRange("group", this.options.group, 0, this.router.topology.groups.length - 1);
      return [this.options.group];
    }
    const groups = [...this.router.topology.groups.keys()];
    return rotateList(groups, computeSha256(this.#requestId).readUInt32BE() >>> 1);
  }

  /** Returns the groups in the order in which a batch tries them. */
  #orderGroups(usableGroups: number[], batchIndex: number, requestId: string): number[] {
    const [first, ...alternatives] = rotateList(usableGroups, batchIndex);
    // Keys never move, so the batches of a group without free slots must not all go to the same alternative.
    const ranks = new Map(alternatives.map((group) => [group, computeSha256(`${requestId}/${group}`).readUInt32BE()]));
    const groups = [first!, ...alternatives.sort((a, b) => ranks.get(a)! - ranks.get(b)!)];
    const usableIndex = this.#isRepeatable ? 0 : groups.findIndex((group) => this.router.hasQuorum(group));
    return rotateList(groups, Math.max(usableIndex, 0));
  }

  async #createBatch(usableGroups: number[], batchIndex: number, count: number): Promise<Key[]> {
    const requestId = batchIndex > 0 ? `${this.#requestId}#${batchIndex}` : this.#requestId;
    const startTimesMs = new Map<number, number>();
    let groups = this.#orderGroups(usableGroups, batchIndex, requestId);
    let retryDeadlineMs: number | undefined;
    for (;;) {
      const retryGroups: number[] = [];
      let quorumError: unknown;
      for (const [step, group] of groups.entries()) {
        const isLast = step === groups.length - 1;
        if (!startTimesMs.has(group)) startTimesMs.set(group, performance.now());
        try {
          return await this.#createInGroup(group, requestId, count, startTimesMs.get(group)!, isLast);
        } catch (error) {
          const code = getErrorCode(error);
          if (code === "redirected" && (!isLast || quorumError)) continue;
          if (code !== "no_quorum") throw error;
          quorumError ??= error;
          // Keys that this group creates later stay unused, unless a retry returns to it.
          retryGroups.push(...(this.#isRepeatable ? groups.slice(step) : [group]));
          if (this.#isRepeatable) break;
        }
      }
      retryDeadlineMs ??= performance.now() + QUORUM_RETRY_TIMEOUT_MS;
      if (!this.#hasProgress || performance.now() > retryDeadlineMs) throw quorumError;
      groups = retryGroups;
      await sleep(RETRY_DELAY_MS);
    }
  }

  /** Waits for free slots, and then lets the group redirect the request unless the group is the last. */
  async #createInGroup(
    group: number,
    requestId: string,
    count: number,
    startMs: number,
    isLast: boolean,
  ): Promise<Key[]> {
    const hasAlternative = !isLast && !this.#isRepeatable;
    const hasElapsed = (durationMs: number) => performance.now() - startMs >= durationMs;
    for (;;) {
      const allowRedirect = !isLast && (!this.#isBulk || hasElapsed(BULK_REDIRECT_DELAY_MS));
      const { owner, ownerType } = this.options;
      const fields = { group, scheme: this.scheme, count, allowRedirect, owner, ownerType };
      const request = await this.authorizer.authorizeRequest("create_keys", fields, { requestId });
      try {
        const keys = await this.confirmer.fetchKeys({
          group,
          request,
          hasAlternative,
          callClass: "write",
          signal: this.#controller.signal,
          send: (node, signal) => node.keys.createKeys(request.body, { signal }),
        });
        this.#hasProgress = true;
        return keys;
      } catch (error) {
        if (getErrorCode(error) !== "no_capacity" || hasElapsed(CAPACITY_TIMEOUT_MS)) throw error;
      }
      await sleep(RETRY_DELAY_MS);
    }
  }
}

function rotateList(items: number[], offset: number): number[] {
  return [...items.slice(offset % items.length), ...items.slice(0, offset % items.length)];
}
