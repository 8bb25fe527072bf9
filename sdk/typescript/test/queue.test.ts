import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { runBatch } from "../src/batch.js";
import { DilmunError, type ErrorCode, getErrorCode } from "../src/errors.js";
import { Budget } from "../src/pacing.js";
import { SignQueue } from "../src/queue.js";
import { Throttle } from "../src/throttle.js";

const TIMEOUT_MS = 1900;

/** Returns a queue, by default with a window of 1, whose signatures end when the test ends them. */
function createQueue(queue: Pick<SignQueue, "runSignature"> = new SignQueue(1, TIMEOUT_MS)) {
  const started: string[] = [];
  const errors = new Map<string, unknown>();
  const running: ((code?: ErrorCode) => void)[] = [];
  const startSignature = (name: string) =>
    new Promise<void>((resolve, reject) => {
      started.push(name);
      running.push((code) => (code ? reject(new DilmunError(code, "scripted", { retryAfterMs: 100 })) : resolve()));
    });
  return {
    started,
    running,
    errors,
    async addSignature(name: string, keyId = name, signal?: AbortSignal) {
      queue.runSignature(keyId, signal, () => startSignature(name)).catch((error) => errors.set(name, error));
      await setImmediate();
    },
    async endSignature(code?: ErrorCode) {
      running.shift()!(code);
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

test("512 signatures wait, and after a refusal one window until the queue is empty", async () => {
  const { addSignature, endSignature, errors } = createQueue();
  for (let i = 0; i <= 512; i++) await addSignature(`first ${i}`);
  assert.equal(errors.size, 0);
  await addSignature("surplus");
  await addSignature("newest");
  assert.equal(errors.size, 513);
  assert.equal(getErrorCode(errors.get("surplus")), "overloaded");
  assert.ok((errors.get("surplus") as DilmunError).retryAfterMs! > 0);
  await endSignature();
  for (let i = 0; i < 8; i++) await addSignature(`second ${i}`);
  assert.equal(errors.size, 513);
});

test("a signature that has waited for half of the timeout is refused when another arrives", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { addSignature, errors } = createQueue();
  await addSignature("running");
  await addSignature("old");
  nowMs = TIMEOUT_MS / 2 + 1;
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

test("a throttle starts with 4 calls, grows with successes, and shrinks with refusals to a pause", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => 0);
  const { addSignature, endSignature, running } = createQueue(
    new Throttle(6, { answerMs: -Infinity }, TIMEOUT_MS, () => true),
  );
  for (let i = 0; i < 20; i++) await addSignature(`${i}`);
  const windowSizes = [running.length];
  const refusals = Array<ErrorCode>(6).fill("overloaded");
  for (const code of [undefined, undefined, undefined, ...refusals]) {
    await endSignature(code);
    windowSizes.push(running.length);
  }
  context.mock.timers.tick(100);
  await setImmediate();
  windowSizes.push(running.length);
  await endSignature();
  assert.deepEqual([...windowSizes, running.length], [4, 5, 6, 6, 5, 4, 3, 2, 1, 0, 1, 1]);
});

test("the surplus for a group whose members do not answer gets no_quorum", async () => {
  const { addSignature, errors } = createQueue(new SignQueue(1, TIMEOUT_MS, () => false));
  for (let i = 0; i <= 513; i++) await addSignature(`${i}`);
  assert.equal(getErrorCode(errors.get("1")), "no_quorum");
});
