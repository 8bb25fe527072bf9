import { Agent, request as startRequest } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import type { DescMessage, DescMethodUnary, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { ConnectError } from "@connectrpc/connect";
import { DilmunError, type Outcome, checkArgument, decodeError, findErrorDetail } from "./errors.js";
import { type UnaryRequest, type UnaryResponse, decodeResponse, encodeRequest, encodeTimeout } from "./unary.js";

const RECONNECT_DELAY_MS = 20;
/** The errors of a request that never reached the agent. */
const CONNECT_ERROR_CODES = ["ENOENT", "ECONNREFUSED", "EAGAIN"];
/** The errors of a request whose agent has stopped since it accepted the connection. */
const RESET_ERROR_CODES = ["ECONNRESET", "EPIPE"];

export interface ChannelCallOptions {
  timeoutMs: number;
  signal?: AbortSignal;
  /** Whether a request that the agent may have received can be repeated. The default is true. */
  isIdempotent?: boolean;
}

/** Makes unary Connect calls over HTTP/1.1 on the agent's socket. */
export class AgentChannel {
  readonly #pool = new Agent({ keepAlive: true });
  #isClosed = false;

  /** @param reconnectTimeoutMs How long a call waits for an agent that restarts. */
  constructor(
    private readonly socketPath: string,
    private readonly reconnectTimeoutMs: number,
  ) {}

  /** Fails the calls in flight, and all later ones. */
  close(): void {
    this.#isClosed = true;
    this.#pool.destroy();
  }

  /** Rejects with a DilmunError, or the reason of the signal. */
  async callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    { timeoutMs, signal, isIdempotent = true }: ChannelCallOptions,
  ): Promise<MessageShape<Output>> {
    const encoded = { ...encodeRequest(method, request), signal };
    const deadlineMs = performance.now() + timeoutMs;
    for (let reconnectDeadlineMs = deadlineMs; ; await sleep(RECONNECT_DELAY_MS)) {
      this.#checkActive(signal);
      try {
        return decodeResponse(method, await this.#sendRequest(encoded, deadlineMs - performance.now()));
      } catch (cause) {
        this.#checkActive(signal);
        if (cause instanceof ConnectError) throw decodeAgentError(cause);
        const { code = "", message } = cause as NodeJS.ErrnoException;
        const canRepeat = CONNECT_ERROR_CODES.includes(code) || (isIdempotent && RESET_ERROR_CODES.includes(code));
        reconnectDeadlineMs = Math.min(reconnectDeadlineMs, performance.now() + this.reconnectTimeoutMs);
        if (canRepeat && performance.now() + RECONNECT_DELAY_MS < reconnectDeadlineMs) continue;
        const remedy = "check that 'dilmun agent' runs, and that this user may open its socket";
        throw new DilmunError("unavailable", `the agent at ${this.socketPath} failed: ${message}; ${remedy}`, {
          cause,
        });
      }
    }
  }

  #checkActive(signal: AbortSignal | undefined): void {
    signal?.throwIfAborted();
    checkArgument(!this.#isClosed, "the client is closed");
  }

  /** A timeout or an abort closes the connection, which cancels the request in the agent. */
  #sendRequest({ path, headers, body, signal }: UnaryRequest, timeoutMs: number): Promise<UnaryResponse> {
    const request = startRequest({
      socketPath: this.socketPath,
      agent: this.#pool,
      method: "POST",
      path,
      headers: { ...headers, ...encodeTimeout(timeoutMs) },
      signal,
    });
    const timer = setTimeout(() => request.destroy(new Error("no answer within the timeout")), timeoutMs);
    return new Promise<UnaryResponse>((resolve, reject) => {
      request.on("error", reject).on("response", (response) => {
        const chunks: Buffer[] = [];
        response.on("error", reject).on("data", (chunk) => chunks.push(chunk));
        response.on("end", () =>
          resolve({ status: response.statusCode!, headers: response.headers, body: Buffer.concat(chunks) }),
        );
      });
      request.end(body);
    }).finally(() => clearTimeout(timer));
  }
}

/** The agent reports "rejected" only with the attestations of 4 members, or for a malformed request. */
function decodeAgentError(error: ConnectError): DilmunError {
  const failure = decodeError(error);
  failure.outcome = (findErrorDetail(error)?.outcome as Outcome) || undefined;
  return failure;
}
