import { setTimeout as sleep } from "node:timers/promises";
import {
  type DescMessage,
  type DescMethodUnary,
  type MessageInitShape,
  type MessageShape,
  create,
  fromBinary,
  toBinary,
} from "@bufbuild/protobuf";
import { DilmunError, checkArgument, decodeErrorBody, getErrorMessage } from "./errors.js";
import { type Frame, type FrameStream, STATUS_OK } from "./frames.js";

const RECONNECT_DELAY_MS = 50;
/** Bounds the memory of the requests that a stopped agent has not read. */
const MAX_UNSENT_SIZE = 64 << 20;
const MAX_CALL_ID = 2 ** 32 - 1;

/** Reaches an agent. */
export interface Connector {
  /** Rejects with a DilmunError if a repetition is pointless. signal ends the attempt and the stream. */
  openStream(signal: AbortSignal): Promise<FrameStream>;
  /** Returns the message for a call that failed because of problem. */
  describeFailure(problem: string): string;
}

export interface ChannelCallOptions {
  timeoutMs?: number;
  signal?: AbortSignal;
  /** Whether a request that the agent may have received can be repeated. The default is true. */
  isIdempotent?: boolean;
}

interface Call {
  path: string;
  body: Uint8Array;
  isIdempotent: boolean;
  /** Set once the call has found no agent. */
  reconnectDeadlineMs?: number;
  finish(error: unknown, frame?: Frame): void;
}

/** Makes calls to an agent, and repeats them after it restarts. While #stream is set, it has carried each of #calls. */
export class Channel {
  readonly #calls = new Map<number, Call>();
  readonly #closing = new AbortController();
  #stream: FrameStream | undefined;
  #isConnecting = false;
  /** The reason for which the present series of attempts has not reached the agent. */
  #lastFailure: unknown;
  #lastId = 0;

  /** @param timeoutMs The default for a call, and how long any call waits for an agent that restarts. */
  constructor(
    private readonly connector: Connector,
    readonly timeoutMs: number,
  ) {}

  /** Makes one attempt to reach the agent, which a call would otherwise make. */
  async connect(): Promise<void> {
    const stream = (this.#stream = await this.connector.openStream(this.#closing.signal));
    stream.onResponse = (frame) => this.#calls.get(frame.id)?.finish(undefined, frame);
    stream.onClose = (cause) => {
      this.#stream = undefined;
      for (const call of this.#calls.values()) if (!call.isIdempotent) call.finish(this.wrapFailure(cause));
      this.#expireCalls(cause);
      void this.#reconnect();
    };
    for (const [id, { path, body }] of this.#calls) stream.writeFrame(id, path, body);
  }

  /** Fails the calls in flight, and all later ones. */
  close(): void {
    for (const call of this.#calls.values()) call.finish(new DilmunError("invalid_argument", "the client is closed"));
    this.#closing.abort();
    this.#stream?.close();
  }

  /** Rejects with a DilmunError, or the reason of the signal. */
  async callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    { timeoutMs = this.timeoutMs, signal, isIdempotent = true }: ChannelCallOptions,
  ): Promise<MessageShape<Output>> {
    signal?.throwIfAborted();
    checkArgument(!this.#closing.signal.aborted, "the client is closed");
    // The agent reads in order, so behind a growing backlog it would serve only calls that have timed out.
    if (this.#stream && (this.#stream.unsentSize > MAX_UNSENT_SIZE || this.#stream.unsentAgeMs > timeoutMs / 4))
      throw new DilmunError("overloaded", this.connector.describeFailure("it has not read the earlier requests"));
    const path = `/${method.parent.typeName}/${method.name}`;
    const body = toBinary(method.input, create(method.input, request));
    const id = (this.#lastId = (this.#lastId % MAX_CALL_ID) + 1);
    const response = await new Promise<Frame>((resolve, reject) => {
      const finish = (error: unknown, frame?: Frame) => {
        if (!this.#calls.delete(id)) return;
        clearTimeout(timer);
        signal?.removeEventListener("abort", handleAbort);
        if (frame) return resolve(frame);
        this.#stream?.writeFrame(id);
        reject(error);
      };
      const handleAbort = () => finish(signal?.reason);
      const handleTimeout = () => finish(this.wrapFailure(this.#lastFailure ?? "no answer within the timeout"));
      // After the event loop was blocked, it reads the responses that have arrived before it runs handleTimeout.
      const timer = setTimeout(setImmediate, timeoutMs, handleTimeout);
      signal?.addEventListener("abort", handleAbort);
      this.#calls.set(id, { path, body, isIdempotent, finish });
      if (this.#stream) this.#stream.writeFrame(id, path, body);
      else void this.#reconnect();
    });
    if (response.status !== STATUS_OK) throw decodeErrorBody(response.status, response.body);
    return fromBinary(method.output, response.body);
  }

  async #reconnect(): Promise<void> {
    if (this.#isConnecting) return;
    this.#isConnecting = true;
    while (!this.#stream && this.#calls.size > 0) {
      try {
        await this.connect();
      } catch (cause) {
        this.#expireCalls((this.#lastFailure = cause));
        await sleep(RECONNECT_DELAY_MS, undefined, { ref: false });
      }
    }
    this.#isConnecting = false;
    this.#lastFailure = undefined;
  }

  #expireCalls(cause: unknown): void {
    for (const call of this.#calls.values()) {
      call.reconnectDeadlineMs ??= performance.now() + this.timeoutMs;
      if (cause instanceof DilmunError || performance.now() > call.reconnectDeadlineMs)
        call.finish(this.wrapFailure(cause));
    }
  }

  wrapFailure(cause: unknown): DilmunError {
    return new DilmunError("unavailable", this.connector.describeFailure(getErrorMessage(cause)), { cause });
  }
}
