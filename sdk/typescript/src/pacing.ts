/** Decides when a call gets an extra attempt, by the rules of the Go SDK's packages routing and retry. @module */

/** Requests of one class have a similar latency. A "write" goes through the group's log. */
export type CallClass = "read" | "schnorr" | "ecdsa" | "write";

/** The silence after which a member seems to have stopped. Three fit into the default timeout. */
export const FAILOVER_DELAY_MS = 400;
/** Also the delay until the first success, because a first attempt includes a handshake. */
const MAX_HEDGE_DELAY_MS = 300;

/** The number of successes that pay for one extra attempt. */
const ATTEMPT_COST = 10;
const INITIAL_BALANCE = 3 * ATTEMPT_COST;
const MAX_BALANCE = 64 * ATTEMPT_COST;
/** Lets all calls in flight leave a member that has stopped. */
const MAX_OVERDRAFT = 256 * ATTEMPT_COST;

/** Bounds the extra attempts of a client to a tenth of its successes, so that they cannot overload a slow group. */
export class Budget {
  #balance = INITIAL_BALANCE;

  /** If an extra attempt gave the success, its cost is refunded. */
  recordSuccess(isExtraAttempt: boolean): void {
    this.#balance = Math.min(this.#balance + 1 + (isExtraAttempt ? ATTEMPT_COST : 0), MAX_BALANCE);
  }

  /** Pays for an attempt that only saves time, if the balance covers it. */
  takeHedge(): boolean {
    return this.#takeAttempt(0);
  }

  /** Pays for an attempt without which its call would fail. It may overdraw the budget. */
  takeFailover(): boolean {
    return this.#takeAttempt(-MAX_OVERDRAFT);
  }

  #takeAttempt(minBalance: number): boolean {
    if (this.#balance - ATTEMPT_COST < minBalance) return false;
    this.#balance -= ATTEMPT_COST;
    return true;
  }
}

/** Times the extra attempts of one class. It smooths the latency of successes as RFC 6298 does round-trip times. */
export class Hedger {
  #meanMs: number | undefined;
  #deviationMs = 0;

  constructor(
    private readonly budget: Budget,
    private readonly minDelayMs: number,
  ) {}

  recordSuccess(latencyMs: number, isExtraAttempt: boolean): void {
    this.budget.recordSuccess(isExtraAttempt);
    if (this.#meanMs === undefined) {
      [this.#meanMs, this.#deviationMs] = [Math.min(latencyMs, MAX_HEDGE_DELAY_MS), latencyMs / 2];
      return;
    }
    this.#deviationMs += (Math.abs(latencyMs - this.#meanMs) - this.#deviationMs) / 4;
    this.#meanMs += (latencyMs - this.#meanMs) / 8;
  }

  getHedgeDelayMs(): number {
    if (this.#meanMs === undefined) return MAX_HEDGE_DELAY_MS;
    const expectedMs = this.#meanMs + Math.max(4 * this.#deviationMs, this.#meanMs / 2);
    return Math.min(Math.max(expectedMs, this.minDelayMs), MAX_HEDGE_DELAY_MS);
  }
}

/** Holds a client's one budget, and its latency estimates. */
export class Pacer {
  readonly budget = new Budget();
  readonly hedgers: Record<CallClass, Hedger> = {
    read: new Hedger(this.budget, 20),
    schnorr: new Hedger(this.budget, 15),
    ecdsa: new Hedger(this.budget, 50),
    write: new Hedger(this.budget, 100),
  };
}
