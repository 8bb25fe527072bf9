import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { SCHEMES, assertRefusal, startCluster, waitUntil } from "./cluster.js";

const cluster = await startCluster();
const client = await cluster.openClient();
const keys = await Promise.all(SCHEMES.map((scheme) => client.createKey(scheme)));
const digest = randomBytes(32);

async function assertSigners(expected: number[]): Promise<void> {
  // A new client knows of no failed member, and has no connection yet.
  for (const caller of [client, await cluster.openClient()]) {
    for (const key of keys) assert.deepEqual((await caller.sign(key.id, digest)).signers.toSorted(), expected);
    assert.ok((await caller.getKey(keys[0]!.id)).isConfirmed);
  }
}

test("calls hedge around 3 paused members, and are refused with 4", async (context) => {
  context.after(() => cluster.signalNodes("SIGCONT", [0, 1, 2, 3]));
  await cluster.signalNodes("SIGSTOP", [0, 1, 2]);
  await assertSigners([3, 4, 5, 6]);
  assert.ok((await client.createKey("ed25519")).isConfirmed);

  await cluster.signalNodes("SIGSTOP", [3]);
  const { id } = keys[1]!;
  await assertRefusal(client.sign(id, digest), "no_quorum");
  await assertRefusal(client.createKey("ed25519"), "no_quorum");
  await assert.rejects(client.createKey("ed25519", { signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
  const unconfirmed = await client.getKey(id);
  assert.equal(unconfirmed.isConfirmed, false);
  assert.deepEqual(unconfirmed.deriveAddresses(), keys[1]!.deriveAddresses());
  assert.throws(() => unconfirmed.deriveAddresses({ path: [0] }), { code: "no_quorum" });
  assert.throws(() => unconfirmed.formatXpub(), { code: "no_quorum" });
});

test("closing a client ends its calls", async () => {
  const closed = await cluster.openClient();
  const call = closed.sign(keys[0]!.id, digest);
  await setImmediate();
  closed.close();
  await assertRefusal(call, "invalid_argument", /closed/);
});

test("calls return to resumed members, and fail over from 3 killed ones", async () => {
  await waitUntil(() => client.refreshKey(keys[0]!.id));
  await cluster.runCommand("fleet", "wait", "--all");
  await cluster.signalNodes("SIGKILL", [4, 5, 6]);
  await assertSigners([0, 1, 2, 3]);
  const refreshed = await client.refreshKey(keys[0]!.id);
  assert.deepEqual([refreshed.unhealedNodes, refreshed.unhealedRunningNodes], [[4, 5, 6], []]);
  assert.equal((await client.disableKey(keys[0]!.id)).state, "disabled");
});
