import { DilmunError, getErrorCode } from "./errors.js";
import type { KeyId } from "./key-id.js";

/** The signatures in flight per group: what an idle group grants for ECDSA, and what one process can use for Schnorr. */
export const WINDOW_SIZES = { ecdsa: 32, schnorr: 64 };
/** This many windows of signatures may wait, which covers the inputs of a large transaction. */
const BURST_FACTOR = 8;
const RETRY_AFTER_MS = 50;

interface Entry {
  /** Grows with the logarithm of the signatures that the key had in the queue when this one arrived. */
  rank: number;
  arrivalMs: number;
  start(): void;
  refuse(error: unknown): void;
}

/**
 * Keeps a window of one group's signatures in flight, so that none spends its timeout behind the others.
 * A burst waits, but lasting overload is refused at once and costs the group nothing.
 *
 * Like the queue of a coordinator in Go, it starts first the signatures whose key has the fewest others, so that a hot
 * key starves no other, and among those the newest, so that the backlog of a fault delays no later signature.
 */
export class SignQueue {
  /** In order of priority, with the next entry to start at the end. */
  readonly #waiting: Entry[] = [];
  readonly #keyCounts = new Map<string, number>();
  #runningCount = 0;
  /** Limits the waiting signatures to one window, from a refusal until the queue is empty. */
  #isShedding = false;

  /** @param maxWaitMs The wait after which a signature is refused if further ones still arrive. */
  constructor(
    private readonly windowSize: number,
    private readonly maxWaitMs: number,
  ) {}

  /** Calls sign when the window has room, or rejects with "overloaded" or the group's "no_quorum". */
  async runSignature<Result>(keyId: string, signal: AbortSignal | undefined, sign: () => Promise<Result>) {
    signal?.throwIfAborted();
    const keyCount = this.#keyCounts.get(keyId) ?? 0;
    this.#keyCounts.set(keyId, keyCount + 1);
    try {
      if (this.#runningCount < this.windowSize) this.#runningCount++;
      else await this.#waitForWindow(32 - Math.clz32(keyCount), signal);
      try {
        return await sign();
      } catch (error) {
        if (getErrorCode(error) === "no_quorum") for (const entry of this.#waiting.splice(0)) entry.refuse(error);
        this.#isShedding ||= getErrorCode(error) === "overloaded";
        throw error;
      } finally {
        this.#startNext();
      }
    } finally {
      const remainingCount = this.#keyCounts.get(keyId)! - 1;
      if (remainingCount > 0) this.#keyCounts.set(keyId, remainingCount);
      else this.#keyCounts.delete(keyId);
    }
  }

  #waitForWindow(rank: number, signal: AbortSignal | undefined): Promise<void> {
    let entry: Entry;
    const handleAbort = () => this.#refuseEntries((other) => other === entry, signal?.reason);
    signal?.addEventListener("abort", handleAbort);
    return new Promise<void>((start, refuse) => {
      entry = { rank, arrivalMs: performance.now(), start, refuse };
      this.#waiting.splice(this.#waiting.findLastIndex((other) => other.rank >= rank) + 1, 0, entry);
      this.#shedEntries(entry.arrivalMs);
    }).finally(() => signal?.removeEventListener("abort", handleAbort));
  }

  #shedEntries(nowMs: number): void {
    const isExpired = (entry: Entry) => nowMs - entry.arrivalMs > this.maxWaitMs;
    const hasExpired = this.#waiting.some(isExpired);
    this.#isShedding ||= hasExpired || this.#waiting.length > BURST_FACTOR * this.windowSize;
    const excessCount = this.#isShedding ? this.#waiting.length - this.windowSize : 0;
    if (excessCount <= 0 && !hasExpired) return;
    const error = new DilmunError(
      "overloaded",
      `this client has ${this.#runningCount} signatures in flight to the key's group and ${this.#waiting.length} waiting; ` +
        "retry after retryAfterMs, or use signBatch",
      { retryAfterMs: RETRY_AFTER_MS },
    );
    this.#refuseEntries((entry, index) => index < excessCount || isExpired(entry), error);
  }

  #refuseEntries(isRefused: (entry: Entry, index: number) => boolean, error: unknown): void {
    for (const [index, entry] of this.#waiting.splice(0).entries()) {
      if (isRefused(entry, index)) entry.refuse(error);
      else this.#waiting.push(entry);
    }
  }

  /** Passes the slot of a signature that has ended to the next one. */
  #startNext(): void {
    const next = this.#waiting.pop();
    if (next) next.start();
    else this.#runningCount--;
    this.#isShedding &&= this.#waiting.length > 0;
  }
}

export function getSignClass({ scheme }: KeyId): keyof typeof WINDOW_SIZES {
  return scheme === "ecdsa-secp256k1" ? "ecdsa" : "schnorr";
}

/** Holds one SignQueue per group and class. */
export class SignQueues {
  readonly #queues = new Map<string, SignQueue>();

  constructor(private readonly maxWaitMs: number) {}

  getQueue(id: KeyId): SignQueue {
    const name = `${id.group} ${getSignClass(id)}`;
    const queue = this.#queues.get(name) ?? new SignQueue(WINDOW_SIZES[getSignClass(id)], this.maxWaitMs);
    this.#queues.set(name, queue);
    return queue;
  }
}
