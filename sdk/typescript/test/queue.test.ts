import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { runBatch } from "../src/batch.js";
import { DilmunError, type ErrorCode, getErrorCode } from "../src/errors.js";
import { Budget, Pacer } from "../src/pacing.js";
import { SignQueue } from "../src/queue.js";

const MAX_WAIT_MS = 1900;

/** Returns a queue with a window of 1, whose signatures end when the test ends them. */
function createQueue() {
  const queue = new SignQueue(1, MAX_WAIT_MS);
  const started: string[] = [];
  const errors = new Map<string, unknown>();
  let endRunning: (code?: ErrorCode) => void;
  const startSignature = (name: string) =>
    new Promise<void>((resolve, reject) => {
      started.push(name);
      endRunning = (code) => (code ? reject(new DilmunError(code, "scripted")) : resolve());
    });
  return {
    started,
    errors,
    async addSignature(name: string, keyId = name, signal?: AbortSignal) {
      queue.runSignature(keyId, signal, () => startSignature(name)).catch((error) => errors.set(name, error));
      await setImmediate();
    },
    async endSignature(code?: ErrorCode) {
      endRunning(code);
      await setImmediate();
    },
  };
}

test("the queue starts the newest signature, but that of a hot key last", async () => {
  const { addSignature, endSignature, started } = createQueue();
  await addSignature("hot 1", "hot");
  await addSignature("old");
  await addSignature("new");
  await addSignature("hot 2", "hot");
  for (let i = 0; i < 3; i++) await endSignature();
  assert.deepEqual(started, ["hot 1", "new", "old", "hot 2"]);
});

test("8 windows wait, and after a refusal 1 until the queue is empty", async () => {
  const { addSignature, endSignature, errors } = createQueue();
  for (let i = 0; i <= 8; i++) await addSignature(`first ${i}`);
  assert.equal(errors.size, 0);
  await addSignature("surplus");
  await addSignature("newest");
  assert.equal(errors.size, 9);
  assert.equal(getErrorCode(errors.get("surplus")), "overloaded");
  assert.ok((errors.get("surplus") as DilmunError).retryAfterMs! > 0);
  await endSignature();
  for (let i = 0; i < 8; i++) await addSignature(`second ${i}`);
  assert.equal(errors.size, 9);
});

test("a signature that has waited for the timeout is refused when another arrives", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { addSignature, errors } = createQueue();
  await addSignature("running");
  await addSignature("old");
  nowMs = MAX_WAIT_MS + 1;
  await addSignature("new");
  assert.deepEqual([...errors.keys()], ["old"]);
});

test("an abort or no_quorum ends a waiting signature, which is never sent", async () => {
  const { addSignature, endSignature, started, errors } = createQueue();
  const controller = new AbortController();
  await addSignature("running");
  await addSignature("aborted", "key", controller.signal);
  await addSignature("waiting");
  controller.abort("reason");
  await endSignature("no_quorum");
  await addSignature("later");
  assert.equal(errors.get("aborted"), "reason");
  assert.equal(getErrorCode(errors.get("waiting")), "no_quorum");
  assert.deepEqual(started, ["running", "later"]);
});

test("a batch stops at overloaded for that group only", async () => {
  const answers = ["key_disabled", "overloaded", "ok", "ok"] as const;
  const tasks = answers.map((answer, index) => ({
    group: index === 3 ? 1 : 0,
    run: () => (answer === "ok" ? Promise.resolve() : Promise.reject(new DilmunError(answer, "scripted"))),
  }));
  const codes = (await runBatch(tasks, 1)).map((result) => (result.status === "rejected" ? result.reason.code : "ok"));
  assert.deepEqual(codes, ["key_disabled", "overloaded", "overloaded", "ok"]);
});

test("a new budget has 3 hedges and 256 failovers, and 10 successes pay for another", () => {
  const budget = new Budget();
  const countAttempts = (takeAttempt: () => boolean) => Array.from({ length: 999 }, takeAttempt).filter(Boolean).length;
  const counts = [countAttempts(() => budget.takeHedge()), countAttempts(() => budget.takeFailover())];
  for (let i = 0; i < 10; i++) budget.recordSuccess(false);
  assert.deepEqual([...counts, countAttempts(() => budget.takeFailover())], [3, 256, 1]);
});

test("a refusal repeats until retryAfterMs, and another key passes at the cost of a hedge", (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const pacer = new Pacer();
  const scope = { group: 0, callClass: "ecdsa", keyId: "hot" } as const;
  const refusal = new DilmunError("overloaded", "scripted", { retryAfterMs: 100 });
  pacer.recordRefusal(scope, refusal);
  nowMs = 99;
  assert.throws(() => pacer.checkRefusal(scope), refusal);
  pacer.checkRefusal({ ...scope, group: 1 });
  pacer.checkRefusal({ ...scope, callClass: "schnorr" });
  for (let i = 0; i < 3; i++) pacer.checkRefusal({ ...scope, keyId: "other" });
  assert.throws(() => pacer.checkRefusal({ ...scope, keyId: "other" }), refusal);
  nowMs = 100;
  pacer.checkRefusal(scope);
});
