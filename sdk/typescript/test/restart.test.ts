import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { startCluster, waitUntil } from "./cluster.js";

const RESTART_COUNT = Number(process.env.DILMUN_RESTART_COUNT ?? 7);
const CLIENT_COUNT = 8;

const cluster = await startCluster();

// The test runner fails on an uncaught exception or an unhandled rejection.
test("every signature succeeds during a rolling restart", async () => {
  const { id } = await (await cluster.openClient()).createKey("ed25519");
  let isRestarting = true;
  let signatureCount = 0;
  async function signContinuously(): Promise<void> {
    const client = await cluster.openClient({ timeoutMs: 30_000 });
    for (; isRestarting; signatureCount++) {
      await client.sign(id, randomBytes(32));
      await setImmediate();
    }
  }
  async function restartNodes(): Promise<void> {
    for (let index = 0; index < RESTART_COUNT; index++) {
      const node = index % 7;
      await cluster.signalNodes("SIGTERM", [node]);
      await waitUntil(() => assert.rejects(cluster.signalNodes("SIGCONT", [node])));
      await cluster.runClusterCommand("start-node", String(node));
      await cluster.runCommand("fleet", "wait", "--all");
    }
  }
  const callers = Array.from({ length: CLIENT_COUNT }, signContinuously);
  await Promise.all([restartNodes().finally(() => (isRestarting = false)), ...callers]);
  assert.ok(signatureCount > RESTART_COUNT);
});
