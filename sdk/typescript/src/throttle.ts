import { DilmunError } from "./errors.js";
import { SignQueue } from "./queue.js";

/** A window is counted in tenths of a call. A success adds a call, but after a recent refusal only a tenth. */
const CALL_SIZE = 10;
/** A window has at most this many calls more than twice the demand, so that those of many clients are no flood. */
const SPARE_CALL_COUNT = 3;
/** How long a group counts as congested after a refusal. It also bounds the pause that a member can impose. */
const REFUSAL_LIFETIME_MS = 1750;
/** In an overloaded group, a light client may get no signature, or no refusal, for several seconds. */
export const OVERLOAD_HISTORY_MS = 10_000;

/** What the throttles of one group share. */
export interface GroupActivity {
  /** When the group last ended a call with "overloaded" or a signature. */
  answerMs: number;
}

/**
 * Sizes the window of a SignQueue, by the rules of the Go SDK's package routing. Members pass
 * on no credits, so the window grows with successes and shrinks with refusals.
 */
export class Throttle {
  readonly #queue: SignQueue;
  #window = (1 + SPARE_CALL_COUNT) * CALL_SIZE;
  #isPaused = false;
  /** When the group last ended a call with "overloaded". */
  #refusalMs = -Infinity;
  #signatureMs = -Infinity;

  constructor(
    private readonly maxCallCount: number,
    private readonly group: GroupActivity,
    timeoutMs: number,
    hasQuorum: () => boolean,
  ) {
    this.#queue = new SignQueue(
      this.#window / CALL_SIZE,
      timeoutMs,
      () => this.hasAnswerWithin(timeoutMs / 2) || hasQuorum(),
    );
  }

  isCongested(): boolean {
    return performance.now() - this.#refusalMs < REFUSAL_LIFETIME_MS;
  }

  /** Reports whether the group has recently shown that it has a quorum. */
  hasAnswerWithin(durationMs: number): boolean {
    return performance.now() - this.group.answerMs < durationMs;
  }

  hasRecentSignature(): boolean {
    return performance.now() - this.#signatureMs < OVERLOAD_HISTORY_MS;
  }

  /** Reports whether the group has recently both refused and signed, so that a request may wait in a member's queue. */
  expectsQueueing(): boolean {
    return this.hasRecentSignature() && performance.now() - this.#refusalMs < OVERLOAD_HISTORY_MS;
  }

  /** See SignQueue.runSignature. */
  runSignature<Result>(keyId: string, signal: AbortSignal | undefined, sign: () => Promise<Result>): Promise<Result> {
    return this.#queue.runSignature(keyId, signal, async () => {
      try {
        const result = await sign();
        this.#recordSuccess();
        return result;
      } catch (error) {
        if (error instanceof DilmunError && error.retryAfterMs) this.#recordRefusal(error.retryAfterMs);
        throw error;
      }
    });
  }

  #recordSuccess(): void {
    this.#signatureMs = this.group.answerMs = performance.now();
    const maxWindow = Math.min(2 * this.#queue.getDemand() + SPARE_CALL_COUNT, this.maxCallCount) * CALL_SIZE;
    this.#setWindow(Math.min(this.#window + (this.isCongested() ? 1 : CALL_SIZE), maxWindow));
  }

  /** A window of one call that is refused pauses for retryAfterMs. */
  #recordRefusal(retryAfterMs: number): void {
    this.#refusalMs = this.group.answerMs = performance.now();
    if (this.#window < 2 * CALL_SIZE && !this.#isPaused) {
      this.#isPaused = true;
      const endPause = () => {
        this.#isPaused = false;
        this.#setWindow(this.#window);
      };
      setTimeout(endPause, Math.min(retryAfterMs, REFUSAL_LIFETIME_MS));
    }
    this.#setWindow(Math.max(this.#window - CALL_SIZE, CALL_SIZE));
  }

  #setWindow(window: number): void {
    this.#window = window;
    this.#queue.setWindowSize(this.#isPaused ? 0 : Math.floor(window / CALL_SIZE));
  }
}
