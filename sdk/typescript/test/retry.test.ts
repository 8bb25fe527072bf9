import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Code, ConnectError } from "@connectrpc/connect";
import { runCall } from "../src/call.js";
import { getErrorCode } from "../src/errors.js";
import { ErrorDetailSchema } from "../src/generated/dilmun/v1/keys_pb.js";
import { Pacer } from "../src/pacing.js";
import type { Router } from "../src/router.js";
import { Throttle } from "../src/throttle.js";
import { SEAT_COUNT, THRESHOLD } from "../src/topology.js";
import { PACKAGE_DIRECTORY } from "./cluster.js";

/** A row of the table that the Go SDK runs too. The file describes its fields. */
interface Scenario {
  name: string;
  call: "sign" | "read" | "write";
  attempts: string[];
  later_attempts?: string;
  result: string;
}

const tablePath = join(PACKAGE_DIRECTORY, "../../test/testdata/retry-scenarios.json");
const { scenarios } = JSON.parse(await readFile(tablePath, "utf8")) as { scenarios: Scenario[] };
assert.ok(scenarios.length > 0);

/** Returns a router without sockets, whose first connectedCount members count as connected. */
function createRouter(connectedCount = SEAT_COUNT, answersPings = false): Router {
  let hasResponded = false;
  const members = Array.from({ length: SEAT_COUNT }, (_, seat) => ({
    seat,
    isConnected: () => seat < connectedCount,
    hasRespondedSince: () => hasResponded,
    sendPing: () => (hasResponded = answersPings),
    recordMiss() {},
    recordSuccess() {},
  }));
  const router = {
    pacer: new Pacer(),
    timeoutMs: 1900,
    listMembers: () => members,
    checkOpen() {},
    startTopologyPoll() {},
  };
  return router as unknown as Router;
}

for (const scenario of scenarios) {
  test(scenario.name, async (context) => {
    let nowMs = 0;
    context.mock.timers.enable({ apis: ["setTimeout"] });
    context.mock.method(performance, "now", () => nowMs);
    let attemptCount = 0;
    let result: string | undefined;
    const responders = new Set<number>();
    runCall(createRouter(), {
      group: 0,
      callClass: scenario.call === "sign" ? "schnorr" : scenario.call,
      async send() {
        const code = scenario.attempts[attemptCount++] ?? scenario.later_attempts ?? "silent";
        await new Promise((resolve) => code === "silent" || setTimeout(resolve, attemptCount));
        if (code !== "ok")
          throw new ConnectError("scripted", Code.Unknown, {}, [{ desc: ErrorDetailSchema, value: { code } }]);
      },
      collect: scenario.call === "sign" ? undefined : ({ seat }) => THRESHOLD - responders.add(seat).size,
    }).then(
      () => (result = "ok"),
      (error) => (result = getErrorCode(error) ?? String(error)),
    );
    while (result === undefined) {
      nowMs++;
      context.mock.timers.tick(1);
      await setImmediate();
    }
    assert.equal(result, scenario.result);
    if (!scenario.later_attempts) assert.equal(attemptCount, scenario.attempts.length);
  });
}

for (const { name, connectedCount, tickMs, expectedMs } of [
  { name: "a hedge uses an open connection", connectedCount: 2, tickMs: 1, expectedMs: 15 },
  { name: "only a failover opens a connection", connectedCount: 1, tickMs: 1, expectedMs: 400 },
  // The 9 timers up to the failover take one iteration of the event loop each.
  { name: "a blocked event loop does not count as silence", connectedCount: 1, tickMs: 150, expectedMs: 9 * 150 },
]) {
  test(name, async (context) => {
    let nowMs = 0;
    context.mock.timers.enable({ apis: ["setTimeout"] });
    context.mock.method(performance, "now", () => nowMs);
    const router = createRouter(connectedCount);
    router.pacer.hedgers.schnorr.recordSuccess(1, false);
    const attemptTimes: number[] = [];
    const call = runCall(router, {
      group: 0,
      callClass: "schnorr",
      send: () => new Promise<void>((resolve) => attemptTimes.push(nowMs) > 1 && resolve()),
    });
    while (attemptTimes.length < 2 && nowMs < router.timeoutMs) {
      nowMs += tickMs;
      context.mock.timers.tick(tickMs);
      await setImmediate();
    }
    assert.deepEqual(attemptTimes, [0, expectedMs]);
    await call;
  });
}

for (const { name, connectedCount, answersPings, expectedTimes } of [
  { name: "waits for a member that answers a ping", connectedCount: 1, answersPings: true, expectedTimes: [0] },
  { name: "leaves a member that ignores a ping", connectedCount: 1, answersPings: false, expectedTimes: [0, 800] },
  { name: "fails over but does not hedge", connectedCount: 2, answersPings: true, expectedTimes: [0, 400] },
]) {
  test(`after a refusal, a client that gets signatures ${name}`, async (context) => {
    let nowMs = 0;
    context.mock.timers.enable({ apis: ["setTimeout"] });
    context.mock.method(performance, "now", () => nowMs);
    const attemptTimes: number[] = [];
    const call = runCall(createRouter(connectedCount, answersPings), {
      group: 0,
      callClass: "schnorr",
      throttle: { isCongested: () => false, expectsQueueing: () => true } as Throttle,
      send: () => new Promise((resolve) => setTimeout(resolve, attemptTimes.push(nowMs) > 1 ? 1 : 1500)),
    });
    for (; nowMs < 1500; await setImmediate()) {
      nowMs += 50;
      context.mock.timers.tick(50);
    }
    await call;
    assert.deepEqual(attemptTimes, expectedTimes);
  });
}

for (const { name, connectedCount, hasSignature, expectedCounts } of [
  {
    name: "asks other members only after its first refusal",
    connectedCount: 7,
    hasSignature: true,
    expectedCounts: [3, 1, 1, 1],
  },
  { name: "opens no connection after a refusal", connectedCount: 1, hasSignature: true, expectedCounts: [1, 1, 1, 1] },
  {
    name: "asks other members while its budget lasts",
    connectedCount: 1,
    hasSignature: false,
    expectedCounts: [3, 2, 1, 1],
  },
]) {
  test(`a client ${hasSignature ? "with" : "without"} a signature ${name}`, async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    context.mock.method(performance, "now", () => 0);
    const router = createRouter(connectedCount);
    const throttle = new Throttle(32, { answerMs: -Infinity }, router.timeoutMs, () => true);
    const runSignature = (send: () => Promise<void>) =>
      throttle.runSignature("key", undefined, () => runCall(router, { group: 0, callClass: "ecdsa", throttle, send }));
    if (hasSignature) await runSignature(async () => {});
    for (const expectedCount of expectedCounts) {
      const refuseAttempt = context.mock.fn(async () => {
        const value = { code: "overloaded", retryAfterMs: 500 };
        throw new ConnectError("scripted", Code.ResourceExhausted, {}, [{ desc: ErrorDetailSchema, value }]);
      });
      await assert.rejects(runSignature(refuseAttempt), { code: "overloaded" });
      assert.equal(refuseAttempt.mock.callCount(), expectedCount);
    }
  });
}

test("in an overloaded group, 8 successes count as one toward a further connection", async (context) => {
  const router = createRouter();
  const recordSuccess = context.mock.method(router.listMembers(0)[0]!, "recordSuccess");
  for (const expectsQueueing of [false, true]) {
    const throttle = { expectsQueueing: () => expectsQueueing } as Throttle;
    await runCall(router, { group: 0, callClass: "schnorr", throttle, send: async () => {} });
  }
  assert.deepEqual(
    recordSuccess.mock.calls.map((call) => call.arguments),
    [[1], [1 / 8]],
  );
});
