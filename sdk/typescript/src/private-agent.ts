import { spawn } from "node:child_process";
import { createRequire } from "node:module";
import type { Socket } from "node:net";
import { hex } from "@scure/base";
import type { Connector } from "./channel.js";
import { DilmunError, type ErrorCode } from "./errors.js";
import { FRAMES_PROTOCOL, FrameStream, STATUS_OK } from "./frames.js";
import type { Profile } from "./profile.js";

/** The agent gives up this much earlier than its caller, who then learns the cause. */
const TIMEOUT_MARGIN_MS = 150;
/** The time that a process gets to start, in addition to the timeout for its seeds. */
const START_TIMEOUT_MS = 20_000;
const MAX_LOG_LENGTH = 2000;

function findBinary(): string {
  const name = `dilmun-agent-${process.platform}-${process.arch}`;
  try {
    return process.env.DILMUN_AGENT_BINARY || createRequire(import.meta.url).resolve(`#bin/${name}`);
  } catch (cause) {
    const remedy = "keep the package out of a bundle, set DILMUN_AGENT_BINARY, or use DilmunClient.openAgent";
    throw new DilmunError("invalid_argument", `the package has no bin/${name}; ${remedy}`, { cause });
  }
}

/**
 * Starts the package's dilmun-agent as a child process. The credential reaches it through its standard
 * input, and no other process can. It ends with that input, and so with this process, however that ends.
 */
export class PrivateAgent implements Connector {
  readonly #binary = findBinary();
  readonly #profile: Profile;
  /** The newest topology that an agent has verified, with which its successor starts. */
  #lastTopology: string | undefined;

  constructor(
    profile: Profile,
    private readonly timeoutMs: number,
  ) {
    this.#profile = profile;
  }

  async openStream(signal: AbortSignal): Promise<FrameStream> {
    const child = spawn(this.#binary, { stdio: "pipe", signal, killSignal: "SIGKILL" });
    let timer: NodeJS.Timeout | undefined;
    return new Promise<FrameStream>((resolve, reject) => {
      // Without descriptors there are no pipes, and only this event follows.
      child.on("error", reject).unref();
      if (!child.stdin) return;
      const stream = new FrameStream(child.stdout as Socket, child.stdin as Socket, () => child.kill("SIGKILL"));
      timer = setTimeout(stream.close, this.timeoutMs + START_TIMEOUT_MS);
      let log = "";
      (child.stderr as Socket).on("data", (text) => (log = (log + text).slice(0, MAX_LOG_LENGTH))).unref();
      child.on("close", (exitCode, exitSignal) => {
        const failure = new Error(`it ended with ${exitSignal ?? `exit code ${exitCode}`} ${log}`.trim());
        reject(failure);
        stream.onClose(failure);
      });
      stream.onNotice = ({ status, body }) => {
        if (status === STATUS_OK) {
          this.#lastTopology = body.toString("base64");
          return resolve(stream);
        }
        const [code, ...words] = body.toString().split(" ");
        reject(new DilmunError(code as ErrorCode, words.join(" ")));
      };
      child.stdin.write(this.#encodeConfig());
    }).finally(() => clearTimeout(timer));
  }

  describeFailure(problem: string): string {
    return `the SDK's agent ${this.#binary} failed: ${problem}`;
  }

  /** Returns privateConfig of internal/server/agent/private.go. */
  #encodeConfig(): string {
    const { caCertificate, operatorPublicKey, topologyDocument, seeds, credentialId, credentialKey } = this.#profile;
    const config = {
      protocol: FRAMES_PROTOCOL,
      timeout_ms: Math.max(this.timeoutMs - TIMEOUT_MARGIN_MS, Math.ceil(this.timeoutMs / 2)),
      ca_certificate: caCertificate,
      operator_public_key: hex.encode(operatorPublicKey),
      topology: topologyDocument && Buffer.from(topologyDocument).toString("base64"),
      last_topology: this.#lastTopology,
      seeds,
      credential_id: credentialId,
      namespace: this.#profile.namespace,
      credential_seed: Buffer.from(credentialKey.export({ format: "jwk" }).d!, "base64url").toString("base64"),
    };
    return `${JSON.stringify(config)}\n`;
  }
}
