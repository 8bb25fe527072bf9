import assert from "node:assert/strict";
import { test } from "node:test";
import type { Authorizer } from "../src/authorization.js";
import type { KeyConfirmer } from "../src/confirmation.js";
import { type CreateOptions, Creation } from "../src/creation.js";
import { DilmunError } from "../src/errors.js";
import type { Router } from "../src/router.js";

/** Creates batches of one key on mock groups, which fail with the code that getFailure returns. */
function createKeys(
  groupCount: number,
  count: number,
  options: CreateOptions,
  getFailure: (group: number) => DilmunError["code"] | undefined,
) {
  const router = { topology: { groups: Array.from({ length: groupCount }), shardSize: 1 }, hasQuorum: () => true };
  const authorizer = { authorizeRequest: async () => ({}) };
  const confirmer = {
    fetchKeys: async ({ group }: { group: number }) => {
      const code = getFailure(group);
      if (code) throw new DilmunError(code, `group ${group}`);
      return [{}];
    },
  };
  return new Creation(
    router as unknown as Router,
    authorizer as unknown as Authorizer,
    confirmer as unknown as KeyConfirmer,
    "ed25519",
    options,
  ).createKeys(count);
}

test("a redirected batch tries the groups in the order of the Go SDK", async () => {
  const groups: number[] = [];
  await createKeys(8, 1, { requestId: "order-1" }, (group) => (groups.push(group) < 8 ? "redirected" : undefined));
  assert.deepEqual(groups, [0, 1, 7, 3, 2, 6, 4, 5]);
});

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
