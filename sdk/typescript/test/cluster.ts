import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, readdir, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { type ClientOptions, DilmunClient, type ErrorCode, type Profile } from "../src/index.js";

export const runProgram = promisify(execFile);
export const PACKAGE_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));
export const SCHEMES = ["ed25519", "bip340", "ecdsa-secp256k1"] as const;
export const SHARD_SIZE = 16;
const CONVERGENCE_TIMEOUT_MS = 60_000;

/** Starts real node processes, which stop after the tests of the calling file. DILMUN_BINARY saves the build. */
export async function startCluster(...flags: string[]) {
  const root = await mkdtemp(join(tmpdir(), "dilmun-sdk-"));
  const directory = join(root, "cluster");
  const profilePath = join(directory, "profile.json");
  const binary = process.env.DILMUN_BINARY ?? join(root, "dilmun");
  const env = { ...process.env, DILMUN_PROFILE: profilePath, GOMAXPROCS: "2" };
  const runCommand = async (...args: string[]) => (await runProgram(binary, args, { env })).stdout;
  const runClusterCommand = (command: string, ...args: string[]) =>
    runCommand("cluster", command, "--dir", directory, ...args);
  const clients: DilmunClient[] = [];
  after(async () => {
    for (const client of clients) client.close();
    await runClusterCommand("down");
    await rm(root, { recursive: true });
  });
  if (!process.env.DILMUN_BINARY)
    await runProgram("go", ["build", "-C", join(PACKAGE_DIRECTORY, "../.."), "-o", binary, "./cmd/dilmun"]);
  await runClusterCommand("up", `--shard-size=${SHARD_SIZE}`, "--spare-shards=2", ...flags);
  return {
    root,
    profilePath,
    runCommand,
    runClusterCommand,
    async openClient(options?: ClientOptions, profile: Profile | string = profilePath) {
      const client = await DilmunClient.open(profile, options);
      clients.push(client);
      return client;
    },
    /** Returns the process of an agent that serves socketPath. The caller ends it. */
    async startAgent(socketPath: string, ...flags: string[]) {
      const agent = spawn(binary, ["agent", "--socket", socketPath, ...flags], {
        env,
        stdio: ["ignore", "pipe", "inherit"],
      });
      await once(agent.stdout, "readable");
      return agent;
    },
    async signalNodes(signal: NodeJS.Signals, nodes: number[]) {
      for (const node of nodes) {
        const pid = Number(await readFile(join(directory, `nodes/${node}/node.pid`), "utf8"));
        if (signal === "SIGSTOP") await pauseProcess(pid);
        else process.kill(pid, signal);
      }
    },
  };
}

/** Repeats check until it does not throw. */
export async function waitUntil(check: () => Promise<unknown>): Promise<void> {
  for (const deadlineMs = performance.now() + CONVERGENCE_TIMEOUT_MS; ; await sleep(100)) {
    try {
      return void (await check());
    } catch (error) {
      if (performance.now() > deadlineMs) throw error;
    }
  }
}

/** Sends SIGSTOP, and returns when every thread has stopped. Until then the process can still read and answer. */
export async function pauseProcess(pid: number): Promise<void> {
  process.kill(pid, "SIGSTOP");
  await waitUntil(async () => {
    for (const thread of await readdir(`/proc/${pid}/task`))
      assert.match(await readFile(`/proc/${pid}/task/${thread}/stat`, "utf8"), /\) T /);
  });
}

export function assertRefusal(call: Promise<unknown>, code: ErrorCode, message = /./): Promise<void> {
  return assert.rejects(call, { name: "DilmunError", code, message });
}

export function encodeHex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}
