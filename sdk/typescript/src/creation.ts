import { randomInt, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { AuthorizedRequest, Authorizer, RequestFields } from "./authorization.js";
import type { KeyConfirmer } from "./confirmation.js";
import { computeDigest } from "./crypto.js";
import { DilmunError, checkRange, getErrorCode, setOutcome } from "./errors.js";
import type { Scheme } from "./key-id.js";
import type { Key } from "./key.js";
import type { OwnerType } from "./owner.js";
import type { Router } from "./router.js";
import { runWithSharedSignal } from "./signal.js";

const MAX_CREATE_COUNT = 1_000_000;
const MIN_BATCH_SIZE = 16;
const BATCHES_PER_GROUP = 2;
const MAX_REFERRAL_COUNT = 15;
/** How long a batch is repeated while no batch succeeds. A creation that ends early leaves unclaimed keys. */
const BATCH_RETRY_TIMEOUT_MS = 20_000;
const BATCH_RETRY_DELAY_MS = 100;

export interface CreateOptions {
  /**
   * Names the keys for good: a repetition with the same credential returns
   * the same keys, or "conflict" if its scheme, count or owner differs.
   */
  requestId?: string;
  /**
   * Names one key of the scheme for good, whatever the credential: findKey and a repetition
   * return that key. A repetition with another owner gets "conflict".
   */
  label?: string;
  /** A result of encodeOwner. Signing then needs the owner's signature too. */
  owner?: Uint8Array;
  /** The type of owner. Without it, an owner that could be a secp256k1 key is refused. */
  ownerType?: OwnerType;
  /** Puts all keys into one group. By default they are spread over all groups. */
  group?: number;
  signal?: AbortSignal;
}

/** findOnly is for findKey. */
export type CreationFields = CreateOptions & { findOnly?: boolean };

/** One member's claim that another group holds a batch. That group's members verify it. */
class GroupReferral extends Error {
  constructor(readonly group: number) {
    super(`the keys are in group ${group}`);
  }
}

/** One call of createKeys. The nodes choose the group of each batch. */
export class Creation {
  #signal!: AbortSignal;
  /** The home group of batch 0 if there is no request ID. */
  readonly #firstHome: number;
  /** The number of batches that have succeeded. */
  #successCount = 0;

  constructor(
    private readonly router: Router,
    private readonly authorizer: Authorizer,
    private readonly confirmer: KeyConfirmer,
    private readonly scheme: Scheme,
    private readonly options: CreationFields,
  ) {
    this.#firstHome = randomInt(router.topology.groups.length);
  }

  async createKeys(count: number): Promise<Key[]> {
    checkRange("count", count, 1, MAX_CREATE_COUNT);
    const { signal, group } = this.options;
    if (group !== undefined) {
      await this.router.findGroup(group);
      checkRange("group", group, 0, this.router.topology.groups.length - 1);
    }
    return runWithSharedSignal(signal, (shared) => {
      this.#signal = shared;
      return this.#createBatches(count, group === undefined ? this.router.topology.groups.length : 1);
    });
  }

  async #createBatches(count: number, groupCount: number): Promise<Key[]> {
    let batchSize = Math.min(Math.max(Math.ceil(count / groupCount), MIN_BATCH_SIZE), this.router.topology.shardSize);
    const batches: Key[][] = [];
    if (this.options.requestId !== undefined || count <= batchSize) {
      // The first use of a request ID has fixed its batch size, which batch 0 shows.
      batches.push(await this.#createBatch(count, 0, batchSize));
      batchSize = batches[0]!.length;
    }
    let nextIndex = batches.length;
    const runWorker = async () => {
      while (nextIndex * batchSize < count) {
        const index = nextIndex++;
        batches[index] = await this.#createBatch(count, index, batchSize);
      }
    };
    await Promise.all(Array.from({ length: BATCHES_PER_GROUP * groupCount }, runWorker)).catch((error: unknown) => {
      throw setOutcome(error, "unknown");
    });
    return batches.flat();
  }

  /** Without a request ID, each batch is a creation of its own. */
  async #createBatch(count: number, batchIndex: number, batchSize: number): Promise<Key[]> {
    const { requestId = randomUUID(), group, owner, ownerType, label, findOnly } = this.options;
    const fields: RequestFields = {
      group,
      scheme: this.scheme,
      count,
      owner,
      ownerType,
      batchIndex,
      batchSize,
      label,
      findOnly,
    };
    let homeGroups: (number | undefined)[] = [undefined];
    if (this.options.requestId === undefined && label === undefined) {
      fields.count = Math.min(batchSize, count - batchIndex * batchSize);
      fields.batchIndex = 0;
      fields.knownGroupCount = this.router.topology.groups.length;
      homeGroups = group === undefined ? this.#listHomeGroups(batchIndex) : [group];
    }
    let retryDeadlineMs: number | undefined;
    let knownSuccessCount = 0;
    for (;;) {
      let failure: unknown;
      for (const [index, homeGroup] of homeGroups.entries()) {
        const request = await this.authorizer.authorizeRequest("create_keys", { ...fields, homeGroup }, { requestId });
        try {
          const keys = await this.#fetchBatch(request, index < homeGroups.length - 1);
          this.#successCount++;
          return keys;
        } catch (error) {
          failure = index > 0 ? setOutcome(error, "unknown") : error;
          if (getErrorCode(error) !== "no_quorum") break;
        }
      }
      if (retryDeadlineMs === undefined || this.#successCount > knownSuccessCount) {
        retryDeadlineMs = performance.now() + BATCH_RETRY_TIMEOUT_MS;
        knownSuccessCount = this.#successCount;
      }
      const isRetryable = failure instanceof DilmunError && failure.isRetryable;
      const mayRetry =
        (isRetryable && knownSuccessCount > 0) || (getErrorCode(failure) === "overloaded" && count > batchSize);
      if (!mayRetry || performance.now() > retryDeadlineMs) throw failure;
      await sleep(BATCH_RETRY_DELAY_MS);
    }
  }

  /**
   * Returns the groups that a batch without a request ID tries in turn. Nobody repeats
   * its generated ID, so any group can be its home, and none without a quorum delays it.
   */
  #listHomeGroups(batchIndex: number): number[] {
    const { groups } = this.router.topology;
    const ranks = groups.map(() => Math.random());
    ranks[(this.#firstHome + batchIndex) % groups.length] = -1;
    const homes = [...groups.keys()].sort((left, right) => ranks[left]! - ranks[right]!);
    const usableIndex = homes.findIndex((home) => this.router.hasQuorum(home));
    return [...homes.splice(Math.max(usableIndex, 0), 1), ...homes];
  }

  /** Asks the home group, and then the group to which a member refers it. */
  async #fetchBatch(request: AuthorizedRequest, hasAlternative: boolean): Promise<Key[]> {
    const { credentialId, requestId } = request.body.authorization;
    const { label } = this.options;
    const idHash = label
      ? computeDigest("label", this.scheme, label)
      : computeDigest("request-key", credentialId, requestId);
    let group = request.body.homeGroup ?? idHash.readUInt32BE() % this.router.topology.homeGroupCount;
    for (let step = 0; step < MAX_REFERRAL_COUNT; step++) {
      const referrals = new AbortController();
      let hasKeys = false;
      try {
        return await this.confirmer.fetchKeys({
          group,
          request,
          hasAlternative,
          isSheddable: step === 0,
          callClass: "write",
          signal: AbortSignal.any([this.#signal, referrals.signal]),
          send: async (node, options) => {
            const response = await node.keys.createKeys(request.body, options);
            if (response.group === group) {
              hasKeys = true;
              return response;
            }
            const referral = new GroupReferral(response.group);
            await this.router.findGroup(response.group);
            if (!hasKeys && response.group < this.router.topology.groups.length) referrals.abort(referral);
            throw referral;
          },
        });
      } catch (error) {
        if (!(error instanceof GroupReferral)) throw error;
        group = error.group;
      }
    }
    throw setOutcome(
      new DilmunError("unavailable", `the members disagree on the group of request ID "${requestId}"`),
      "unknown",
    );
  }
}
