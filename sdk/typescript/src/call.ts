import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { DilmunError, type ErrorCode, QUORUM_REMEDY, decodeError, getErrorCode } from "./errors.js";
import { type NodeConnection, PROBE_INTERVAL_MS } from "./node.js";
import { type CallClass, FAILOVER_DELAY_MS, type Hedger } from "./pacing.js";
import { RETRY_AFTER_MS } from "./queue.js";
import type { Router } from "./router.js";
import type { Throttle } from "./throttle.js";
import { SEAT_COUNT, THRESHOLD } from "./topology.js";
import { encodeTimeout } from "./unary.js";

/** Bounds a write while its group has a quorum. */
const WRITE_TIMEOUT_MS = 35_000;
const SILENCE_STEP_MS = FAILOVER_DELAY_MS / 8;
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 250;
/** The number of overloaded members that stand for their group. */
const MAX_OVERLOADED_COUNT = 3;
/** The share with which a success in an overloaded group counts toward a further connection. */
const OVERLOAD_SUCCESS_WEIGHT = 1 / 8;
/** The number of responses after which members that still disagree are not merely lagging. */
const MAX_RESPONSE_COUNT = 5 * SEAT_COUNT;

/** The reason with which a call cancels its remaining attempts. One instance saves a stack trace per call. */
const CALL_ENDED = new Error("the call has ended");

/** The options of a Connect call that cancel an attempt with its call, and tell the member the remaining time. */
export interface AttemptOptions {
  signal: AbortSignal;
  headers: Record<string, string>;
}

/** One idempotent request to a group. */
export interface Call<Response> {
  group: number;
  callClass: CallClass;
  /** The throttle that has admitted a signature. */
  throttle?: Throttle;
  signal?: AbortSignal;
  /** Ends a write as soon as 4 members have failed, because the caller can use another group. */
  hasAlternative?: boolean;
  /**
   * Ends a write at "overloaded" if every member that was asked has refused it.
   * Once one may have admitted the request, the call waits for its result.
   */
  isSheddable?: boolean;
  /** The number of members to ask at first. The default is 1. */
  initialWidth?: number;
  /** Makes one attempt, and verifies its response. */
  send(node: NodeConnection, options: AttemptOptions): Promise<Response>;
  /** Receives each response, and returns how many further members must respond. The default is none. */
  collect?(node: NodeConnection, response: Response): number;
}

/**
 * Asks members until the call succeeds, and returns the last response.
 *
 * It asks the next member at once after a failure, and after the hedge delay
 * while a member is silent, if the budget allows it. When all have been asked, it
 * backs off and starts a new round. It accepts an error that is not retryable once 4 members report
 * it, because one member may be stale or corrupt.
 */
export async function runCall<Response>(router: Router, call: Call<Response>): Promise<Response> {
  call.signal?.throwIfAborted();
  try {
    return await new Execution(router, call).run();
  } catch (error) {
    // The group's members may have moved to other addresses.
    if (getErrorCode(error) === "no_quorum") router.startTopologyPoll();
    throw error;
  }
}

interface Attempt {
  startMs: number;
  /** Whether the attempt has missed the hedge delay. */
  isLate: boolean;
  /** Whether the budget has paid for the attempt. */
  isExtra: boolean;
}

/** The state of one call. */
class Execution<Response> {
  readonly #controller = new AbortController();
  readonly #startMs = performance.now();
  readonly #timeoutMs: number;
  readonly #hedger: Hedger;
  readonly #timers = new Set<NodeJS.Timeout>();
  /** The attempt in flight, by seat. */
  readonly #attempts = new Map<number, Attempt>();
  /** The error of the last attempt, by seat. */
  readonly #failures = new Map<number, DilmunError>();
  /** The members that this round has yet to ask. */
  #queue: NodeConnection[] = [];
  /** The number of timely attempts to keep in flight. */
  #width: number;
  #responseCount = 0;
  /** Whether an attempt has failed with an error other than a refusal. */
  #hasUnknownOutcome = false;
  #backoffMs = MIN_BACKOFF_MS;
  #isRoundScheduled = false;
  /** Whether the budget has paid for the next attempt. */
  #isExtra = false;
  #resolve!: (response: Response) => void;
  #reject!: (error: unknown) => void;

  constructor(
    private readonly router: Router,
    private readonly call: Call<Response>,
  ) {
    setMaxListeners(0, this.#controller.signal);
    this.#timeoutMs = Math.max(call.callClass === "write" ? WRITE_TIMEOUT_MS : 0, router.timeoutMs);
    this.#width = call.initialWidth ?? 1;
    this.#hedger = router.pacer.hedgers[call.callClass];
  }

  async run(): Promise<Response> {
    const { router, call } = this;
    const handleAbort = () => this.#reject(call.signal?.reason);
    call.signal?.addEventListener("abort", handleAbort);
    try {
      return await new Promise<Response>((resolve, reject) => {
        [this.#resolve, this.#reject] = [resolve, reject];
        this.#schedule(this.#timeoutMs, () => reject(this.#selectError()));
        if (call.callClass === "write") this.#schedule(router.timeoutMs / 4, () => this.#watchQuorum());
        this.#startRound();
      });
    } finally {
      call.signal?.removeEventListener("abort", handleAbort);
      this.#timers.forEach(clearTimeout);
      this.#controller.abort(CALL_ENDED);
    }
  }

  #schedule(delayMs: number, action: () => void): void {
    this.#timers.add(setTimeout(() => this.#handleEvent(action), delayMs));
  }

  /** Runs action unless the call has ended. An exception ends the call. */
  #handleEvent(action: () => void): void {
    try {
      if (!this.#controller.signal.aborted) action();
    } catch (error) {
      this.#reject(error);
    }
  }

  #startRound(): void {
    this.#isRoundScheduled = false;
    this.#queue = this.router
      .listMembers(this.call.group)
      .filter(({ seat }) => !this.#attempts.has(seat) && this.#failures.get(seat)?.isRetryable !== false);
    this.#startAttempts();
  }

  #startAttempts(): void {
    while ([...this.#attempts.values()].filter((attempt) => !attempt.isLate).length < this.#width) {
      const node = this.#queue.shift();
      if (node) {
        this.#startAttempt(node);
        continue;
      }
      if (!this.#isRoundScheduled) {
        this.#isRoundScheduled = true;
        this.#schedule(this.#backoffMs, () => this.#startRound());
        this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
      }
      return;
    }
  }

  #startAttempt(node: NodeConnection): void {
    this.router.checkOpen();
    const attempt = { startMs: performance.now(), isLate: false, isExtra: this.#isExtra };
    this.#isExtra = false;
    this.#attempts.set(node.seat, attempt);
    this.#watchAttempt(node, attempt, 0, Math.ceil(this.#hedger.getHedgeDelayMs()));
    // The option timeoutMs would add a timer that races with that of the call.
    const headers = encodeTimeout(this.#startMs + this.#timeoutMs - attempt.startMs);
    this.call.send(node, { signal: this.#controller.signal, headers }).then(
      (response) => this.#handleEvent(() => this.#handleResponse(node, attempt, response)),
      (error) => this.#handleEvent(() => this.#handleFailure(node, decodeError(error))),
    );
  }

  /** silenceMs adds up the delays of timers, and so omits the time in which this process was too busy to read a response. */
  #watchAttempt(node: NodeConnection, attempt: Attempt, silenceMs: number, delayMs: number): void {
    this.#schedule(delayMs, () => this.#hedgeAttempt(node, attempt, silenceMs + delayMs));
  }

  /** Stops counting on an attempt, which starts the next one, if the budget allows it. */
  #hedgeAttempt(node: NodeConnection, attempt: Attempt, silenceMs: number): void {
    if (this.#attempts.get(node.seat) !== attempt) return;
    const isLost = this.#checkLost(node, attempt, silenceMs);
    const { budget } = this.router.pacer;
    const { throttle } = this.call;
    attempt.isLate = isLost
      ? !throttle?.isCongested() && budget.takeFailover()
      : !throttle?.expectsQueueing() && this.#canHedge() && budget.takeHedge();
    this.#isExtra ||= attempt.isLate;
    if (!attempt.isLate) {
      this.#watchAttempt(node, attempt, silenceMs, SILENCE_STEP_MS - (silenceMs % SILENCE_STEP_MS));
      // A member that answers other calls has only queued this one.
      if (!isLost || node.hasRespondedSince(attempt.startMs)) return;
    }
    // For a write the whole group is as slow as its log, so a probe tests this member.
    node.recordMiss(this.call.callClass === "write" ? 0 : PROBE_INTERVAL_MS);
    this.#startAttempts();
  }

  /** The handshakes of many clients take the CPU of an overloaded group, so there a member must also ignore a ping. */
  #checkLost(node: NodeConnection, attempt: Attempt, silenceMs: number): boolean {
    if (silenceMs < FAILOVER_DELAY_MS) return false;
    if (this.#queue[0]?.isConnected() !== false || !this.call.throttle?.expectsQueueing()) return true;
    if (node.hasRespondedSince(attempt.startMs)) return false;
    node.sendPing();
    return silenceMs >= 2 * FAILOVER_DELAY_MS;
  }

  /** In a congested group a hedge would only be queued, and a handshake costs both sides more than a signature. */
  #canHedge(): boolean {
    return !this.call.throttle?.isCongested() && this.#queue[0]?.isConnected() !== false;
  }

  #handleResponse(node: NodeConnection, attempt: Attempt, response: Response): void {
    this.#attempts.delete(node.seat);
    this.#failures.delete(node.seat);
    this.#responseCount++;
    node.recordSuccess(this.call.throttle?.expectsQueueing() ? OVERLOAD_SUCCESS_WEIGHT : 1);
    this.#hedger.recordSuccess(performance.now() - attempt.startMs, attempt.isExtra);
    this.#width = this.call.collect?.(node, response) ?? 0;
    if (this.#width <= 0) this.#resolve(response);
    else this.#continueCall();
  }

  #handleFailure(node: NodeConnection, failure: DilmunError): void {
    this.#attempts.delete(node.seat);
    this.#failures.set(node.seat, failure);
    this.#hasUnknownOutcome ||= failure.code !== "overloaded" && failure.code !== "rate_limited";
    const failureCount = this.#countFailures(failure.code);
    const { pacer } = this.router;
    switch (failure.code) {
      case "unavailable":
      case "no_quorum":
        failure.message = `node ${node.number} at ${node.address}: ${failure.message}`;
        node.recordMiss(PROBE_INTERVAL_MS);
        // A member that reports "no_quorum" has done work, unlike one that is down.
        if (failure.code === "no_quorum" && this.call.callClass !== "write") {
          this.#isExtra = pacer.budget.takeFailover();
          if (!this.#isExtra) throw failure;
        }
        break;
      case "no_capacity":
        throw failure;
      case "overloaded":
      case "rate_limited":
        if (this.call.callClass === "write") {
          if (this.call.isSheddable && failure.code === "overloaded" && !this.#mayBeAdmitted()) throw failure;
          this.#queue = []; // Back off before the next attempt.
          break;
        }
        // One member may be corrupt, so the budget pays for asking another, at any cost if the client gets no signatures.
        this.#isExtra =
          failure.code === "overloaded" &&
          failureCount < MAX_OVERLOADED_COUNT &&
          (!this.call.throttle?.hasRecentSignature() || this.#canHedge()) &&
          pacer.budget.takeHedge();
        if (!this.#isExtra) {
          // An attempt in flight, which was already admitted, may still succeed.
          if (this.#attempts.size === 0) throw failure;
          this.#queue = [];
        }
        break;
      default:
        if (failureCount >= THRESHOLD) throw failure;
        // Without collect, each surplus attempt would be a whole coordination of a signature.
        this.#width = Math.max(this.call.collect ? this.#width : 0, THRESHOLD - failureCount);
    }
    this.#continueCall();
  }

  #continueCall(): void {
    const canGiveUp = this.call.hasAlternative || performance.now() - this.#startMs >= this.router.timeoutMs;
    if (this.call.callClass === "write" && canGiveUp && this.#isQuorumDenied()) throw this.#selectError();
    this.#startAttempts();
  }

  /** Reports whether a member may have passed the request to its group's log. */
  #mayBeAdmitted(): boolean {
    return this.#attempts.size > 0 || this.#responseCount > 0 || this.#hasUnknownOutcome;
  }

  #countFailures(code: ErrorCode): number {
    return [...this.#failures.values()].filter((failure) => failure.code === code).length;
  }

  /**
   * Reports whether the members keep disagreeing, or so many have failed that the others are no quorum. A member
   * does not count if it only shed load, or if it was unavailable and is now working on a later attempt.
   */
  #isQuorumDenied(): boolean {
    const failed = [...this.#failures].filter(
      ([seat, { code }]) =>
        code !== "rate_limited" &&
        code !== "overloaded" &&
        !(code === "unavailable" && this.#attempts.get(seat)?.isLate),
    );
    return failed.length > SEAT_COUNT - THRESHOLD || this.#responseCount > MAX_RESPONSE_COUNT;
  }

  /**
   * Returns the error that most members reported, apart from "unavailable", which says nothing about the request.
   * In a tie it prefers one that is retryable, since a stale member must not make the client give up.
   */
  #selectError(): DilmunError {
    const failures = [...this.#failures.values()];
    const getScore = (failure: DilmunError) => 2 * this.#countFailures(failure.code) + Number(failure.isRetryable);
    const [selected] = failures
      .filter(({ code }) => code !== "unavailable")
      .sort((left, right) => getScore(right) - getScore(left));
    if (selected?.code === "overloaded" && this.call.callClass === "write" && this.#mayBeAdmitted()) {
      const message = `group ${this.call.group} did not confirm the request in time, and may still apply it`;
      return new DilmunError("unavailable", `${message}; repeat it with the same request ID`);
    }
    if (selected) return selected;
    // A group that serves other calls, or of which too few members were asked, is merely slow.
    const { group, throttle } = this.call;
    const missingCount = new Set([...this.#failures.keys(), ...this.#attempts.keys()]).size;
    if (
      throttle?.hasAnswerWithin(this.#timeoutMs / 2) ||
      (throttle && missingCount < THRESHOLD && this.router.hasQuorum(group))
    ) {
      const message = `group ${group} gave no signature within ${this.#timeoutMs} ms; retry after ${RETRY_AFTER_MS} ms`;
      return new DilmunError("overloaded", message, { retryAfterMs: RETRY_AFTER_MS });
    }
    const agreement = this.#responseCount > 0 ? "fewer than 4 members confirmed the same result; " : "";
    const cause = `${agreement}${failures.length} of its ${SEAT_COUNT} members failed and ${this.#attempts.size} did not answer`;
    const example = failures[0] ? ` (${failures[0].message})` : "";
    return new DilmunError(
      "no_quorum",
      `group ${this.call.group} did not complete the request: ${cause}; ${QUORUM_REMEDY}${example}`,
    );
  }

  /** Tells a slow write from a group that is down: 4 members must answer a probe before the timeout. */
  #watchQuorum(): void {
    const remainingMs = Math.ceil((this.router.timeoutMs * 3) / 4);
    const watch = new AbortController();
    const signal = AbortSignal.any([this.#controller.signal, watch.signal]);
    setMaxListeners(0, signal);
    let answerCount = 0;
    const probeUntilAnswered = async (node: NodeConnection) => {
      while (!(await node.cluster.probe({}, { signal }).catch(() => undefined)))
        await sleep(MAX_BACKOFF_MS, undefined, { signal });
      answerCount++;
    };
    void Promise.allSettled(this.router.listMembers(this.call.group).map(probeUntilAnswered));
    this.#schedule(remainingMs, () => {
      watch.abort();
      if (answerCount >= THRESHOLD) return;
      throw new DilmunError(
        "no_quorum",
        `${answerCount} of the ${SEAT_COUNT} members of group ${this.call.group} are reachable; ${QUORUM_REMEDY}`,
      );
    });
  }
}
