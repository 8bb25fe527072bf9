import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { test } from "node:test";
import { type Key, type Profile, createOwnerSigner, encodeOwner, loadProfile } from "../src/index.js";
import { parseKeyId } from "../src/key-id.js";
import { SHARD_SIZE, assertRefusal, startCluster } from "./cluster.js";

const cluster = await startCluster();
const listIds = (keys: Key[]) => keys.map((key) => key.id);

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

test("the owner of a creation in a fleet signs the home group that the agent has chosen", async () => {
  await cluster.runClusterCommand("up", "--nodes=14");
  const client = await cluster.openClient();
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const sign = createOwnerSigner(privateKey);
  for (const group of [undefined, 0, 1]) {
    let statement = "";
    const key = await client.createKey("ed25519", {
      owner: encodeOwner(publicKey),
      ownerType: "ed25519",
      group,
      newOwnerSigner: (bytes) => {
        statement = new TextDecoder().decode(bytes);
        return sign(bytes);
      },
    });
    assert.ok(statement.includes(`\nhome_group=${group ?? parseKeyId(key.id).group}\n`), statement);
  }
});
