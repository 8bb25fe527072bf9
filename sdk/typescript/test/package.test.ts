import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { mkdir, readFile, readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { PACKAGE_DIRECTORY, runProgram, startCluster } from "./cluster.js";

const cluster = await startCluster();

// The program does not close its client, so it also shows that idle connections let a process exit.
const PROGRAM = `
import { DilmunClient, type Signature } from "@dilmun-keyvault/sdk";

const vault = await DilmunClient.open(${JSON.stringify(cluster.profilePath)});
for (const scheme of ["ed25519", "bip340", "ecdsa-secp256k1"] as const) {
  const key = await vault.createKey(scheme);
  const signature: Signature = await vault.sign(key.id, new Uint8Array(32));
  console.log(signature.scheme, signature.bytes.length);
}
`;

/** getSource returns the argument of npm install. */
async function checkInstallation(name: string, getSource: (project: string) => Promise<string>): Promise<string[]> {
  const project = join(cluster.root, name);
  const runInProject = (program: string, ...args: string[]) =>
    runProgram(program, args, { cwd: project, timeout: 600_000 });
  await mkdir(project);
  await writeFile(join(project, "package.json"), '{"type": "module"}');
  await runInProject("npm", "install", "--prefer-offline", "--engine-strict", await getSource(project));
  for (const peer of ["viem", "@solana/kit", "bitcoinjs-lib"])
    assert.ok(!existsSync(join(project, "node_modules", peer)), peer);

  await writeFile(join(project, "main.ts"), PROGRAM);
  const typeFlags = ["--types", "node", "--typeRoots", join(PACKAGE_DIRECTORY, "node_modules/@types")];
  await runInProject(
    join(PACKAGE_DIRECTORY, "node_modules/.bin/tsc"),
    "--strict",
    "--module",
    "nodenext",
    ...typeFlags,
    "main.ts",
  );
  assert.equal((await runInProject(process.execPath, "main.js")).stdout, "ed25519 64\nbip340 64\necdsa-secp256k1 64\n");
  return readdir(join(project, "node_modules/@dilmun-keyvault/sdk/bin"));
}

test("the packed SDK compiles and signs in an empty project, without its optional peers", async () => {
  const binaries = await checkInstallation("packed", async (cwd) => {
    const { stdout } = await runProgram("npm", ["pack", "--silent", PACKAGE_DIRECTORY], { cwd });
    return `./${stdout.trim()}`;
  });
  const platforms = ["darwin-arm64", "darwin-x64", "linux-arm64", "linux-x64"];
  assert.deepEqual(
    binaries.sort(),
    platforms.map((platform) => `dilmun-agent-${platform}`),
  );
});

test("the SDK of the commit HEAD installs from a git URL, and signs", async () => {
  await checkInstallation("cloned", async () => {
    const commit = (await runProgram("git", ["rev-parse", "HEAD"], { cwd: PACKAGE_DIRECTORY })).stdout.trim();
    return `git+file://${join(PACKAGE_DIRECTORY, "../..")}#${commit}::path:sdk/typescript`;
  });
});

test("the lock file names no registry", async () => {
  assert.doesNotMatch(await readFile(join(PACKAGE_DIRECTORY, "package-lock.json"), "utf8"), /"resolved"/);
});
