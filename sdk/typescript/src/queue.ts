import { DilmunError, QUORUM_REMEDY, getErrorCode } from "./errors.js";
import type { KeyId } from "./key-id.js";

/** The most signatures in flight per group: what an idle group grants for ECDSA, and what a process can use for Schnorr. */
export const WINDOW_SIZES = { ecdsa: 32, schnorr: 64 };
/** Covers the inputs of two large transactions. */
const MAX_WAITING_COUNT = 512;
/** The delay in this client's own "overloaded", which equals that of a node. */
export const RETRY_AFTER_MS = 500;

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

  /**
   * @param timeoutMs After half of it, a waiting signature is refused if further ones still arrive.
   * @param hasQuorum Tells a group that is slow from one that is down.
   */
  constructor(
    private windowSize: number,
    private readonly timeoutMs: number,
    private readonly hasQuorum = () => true,
  ) {}

  /** Returns the number of signatures that run or wait. */
  getDemand(): number {
    return this.#runningCount + this.#waiting.length;
  }

  setWindowSize(windowSize: number): void {
    this.windowSize = windowSize;
    while (this.#runningCount < windowSize && this.#waiting.length > 0) {
      this.#runningCount++;
      this.#waiting.pop()!.start();
    }
    this.#isShedding &&= this.#waiting.length > 0;
  }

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
        this.#runningCount--;
        this.setWindowSize(this.windowSize);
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
    const isExpired = (entry: Entry) => nowMs - entry.arrivalMs > this.timeoutMs / 2;
    const hasExpired = this.#waiting.some(isExpired);
    this.#isShedding ||= hasExpired || this.#waiting.length > MAX_WAITING_COUNT;
    const excessCount = this.#isShedding ? this.#waiting.length - this.windowSize : 0;
    if (excessCount <= 0 && !hasExpired) return;
    const error = this.hasQuorum()
      ? new DilmunError(
          "overloaded",
          `the key's group cannot sign all requests of this client in time; retry after ${RETRY_AFTER_MS} ms`,
          { retryAfterMs: RETRY_AFTER_MS },
        )
      : new DilmunError("no_quorum", `fewer than 4 members of the key's group answer; ${QUORUM_REMEDY}`);
    this.#refuseEntries((entry, index) => index < excessCount || isExpired(entry), error);
  }

  #refuseEntries(isRefused: (entry: Entry, index: number) => boolean, error: unknown): void {
    for (const [index, entry] of this.#waiting.splice(0).entries()) {
      if (isRefused(entry, index)) entry.refuse(error);
      else this.#waiting.push(entry);
    }
  }
}

export function getSignClass({ scheme }: KeyId): keyof typeof WINDOW_SIZES {
  return scheme === "ecdsa-secp256k1" ? "ecdsa" : "schnorr";
}

/** Returns a function that creates one value per group and class, on first use. */
export function memoizeByFlow<Value>(createValue: (id: KeyId) => Value): (id: KeyId) => Value {
  const values = new Map<string, Value>();
  return (id) => {
    const name = `${id.group} ${getSignClass(id)}`;
    if (!values.has(name)) values.set(name, createValue(id));
    return values.get(name)!;
  };
}
