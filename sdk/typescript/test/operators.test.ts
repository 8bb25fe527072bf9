import assert from "node:assert/strict";
import { cp } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { startCluster, waitUntil } from "./cluster.js";

test("an old profile signs after the operators and the CA were replaced", async () => {
  const { root, profilePath, runCommand, openClient } = await startCluster();
  const directory = dirname(profilePath);
  const oldProfile = join(root, "old/profile.json");
  for (const name of ["profile.json", "ca.crt", "topology.json", "admin.key"])
    await cp(join(directory, name), join(dirname(oldProfile), name));
  const getPath = (name: string) => join(root, name);
  const runOrder = async (...args: string[]) => {
    await assert.rejects(runCommand("fleet", ...args), { code: 3 });
    for (const name of ["a", "b"]) {
      const flags = ["--yes", "--key", getPath(name), "--out", getPath(`${name}.json`)];
      await runCommand("operator", "approve", join(directory, "proposal.json"), ...flags);
    }
    await runCommand("fleet", "submit", getPath("a.json"), getPath("b.json"));
  };
  const operators: string[] = [];
  for (const name of ["a", "b", "c"])
    operators.push(`--operator=${name}=${(await runCommand("operator", "keygen", "--out", getPath(name))).trim()}`);
  await runOrder("set-operators", ...operators);
  await runOrder("replace-ca");
  await runCommand("node", "install", "--manifest", join(directory, "manifest.json"), "--dir", directory);
  await waitUntil(() => runOrder("retire-ca"));

  const client = await openClient({}, oldProfile);
  const key = await client.createKey("ed25519");
  assert.equal((await client.sign(key.id, Uint8Array.of(1))).bytes.length, 64);
});
