import assert from "node:assert/strict";
import { test } from "node:test";
import type { Authorizer, RequestFields } from "../src/authorization.js";
import type { KeyConfirmer } from "../src/confirmation.js";
import { type CreateOptions, Creation } from "../src/creation.js";
import { DilmunError } from "../src/errors.js";
import { type Key, type Profile, loadProfile } from "../src/index.js";
import { parseKeyId } from "../src/key-id.js";
import type { Router } from "../src/router.js";
import { SHARD_SIZE, assertRefusal, startCluster } from "./cluster.js";

const cluster = await startCluster();
const listIds = (keys: Key[]) => keys.map((key) => key.id);

/** Creates batches of one key on mock groups, which fail with the code that getFailure returns. */
function createKeys(
  groupCount: number,
  count: number,
  options: CreateOptions,
  getFailure: (group: number) => DilmunError["code"] | undefined,
) {
  const topology = { groups: Array.from({ length: groupCount }), homeGroupCount: groupCount, shardSize: 1 };
  const authorizer = {
    authorizeRequest: async (_: string, fields: RequestFields, { requestId }: CreateOptions) => ({
      body: { ...fields, authorization: { credentialId: "backend", requestId } },
    }),
  };
  const confirmer = {
    fetchKeys: async ({ group }: { group: number }) => {
      const code = getFailure(group);
      if (code) throw new DilmunError(code, `group ${group}`);
      return [{}];
    },
  };
  return new Creation(
    { topology, hasQuorum: () => true } as unknown as Router,
    authorizer as unknown as Authorizer,
    confirmer as unknown as KeyConfirmer,
    "ed25519",
    options,
  ).createKeys(count);
}

test("a batch with a request ID never leaves a group without a quorum", async () => {
  const groups: number[] = [];
  const creation = createKeys(8, 1, { requestId: "order-1" }, (group) =>
    groups.push(group) === 1 ? "no_quorum" : undefined,
  );
  await assert.rejects(creation, { code: "no_quorum" });
  assert.equal(groups.length, 1);
});

test("a bulk creation returns to a group that regains its quorum", async () => {
  let attemptCount = 0;
  const keys = await createKeys(2, 20, {}, (group) => (group === 0 || ++attemptCount === 10 ? "no_quorum" : undefined));
  assert.equal(keys.length, 20);
});

test("a request ID names the same keys after groups are added, with an old profile and in the Go SDK", async () => {
  const profile = cluster.profilePath;
  const oldProfile = await loadProfile(profile);
  const create = async (from: Profile | string, requestId: string | undefined, count: number) =>
    listIds(await (await cluster.openClient({}, from)).createKeys("ed25519", count, { requestId }));
  const bulkCount = SHARD_SIZE + 1;
  const expected = new Map([["a", await create(profile, "a", bulkCount)]]);
  expected.set("a#1", await create(profile, "a#1", 1));
  assert.ok(!expected.get("a")!.includes(expected.get("a#1")![0]!));

  await cluster.runClusterCommand("down");
  await cluster.runClusterCommand("up", "--nodes=14");
  const idsWithoutRequestId: string[] = [];
  for (let index = 0; index < 24; index++) {
    const requestId = `new-${index}`;
    const [first, second] = await Promise.all([create(oldProfile, requestId, 1), create(profile, requestId, 1)]);
    assert.deepEqual(first, second);
    expected.set(requestId, first);
    idsWithoutRequestId.push(...(await create(oldProfile, undefined, 1)));
  }
  for (const ids of [[...expected.values()].flat(), idsWithoutRequestId]) {
    assert.ok(ids.some((id) => parseKeyId(id).group === 1));
  }
  for (const [requestId, ids] of expected) {
    assert.deepEqual(await create(profile, requestId, ids.length), ids);
  }
  const output = await cluster.runCommand(
    "key",
    "create",
    "--scheme=ed25519",
    "--request-id=a",
    `--count=${bulkCount}`,
  );
  for (const id of expected.get("a")!) assert.ok(output.includes(id));
  await assertRefusal(create(profile, "a", SHARD_SIZE), "conflict");
});
