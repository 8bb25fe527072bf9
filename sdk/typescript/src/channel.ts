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
import { addAbortHandler } from "./abort.js";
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
  /** The stream that has carried the request, unless the call has no agent. */
  stream?: FrameStream;
  /** The index of the request among the frames of stream. */
  frameIndex: number;
  /** Set while the call has no agent. */
  reconnectDeadlineMs?: number;
  finish(error: unknown, frame?: Frame): void;
}

/** Makes calls to an agent, and repeats them after it restarts. While #stream is set, each of #calls has a stream. */
export class Channel {
  readonly #calls = new Map<number, Call>();
  /** Rejects each pending runCallback. */
  readonly #callbackRejecters = new Set<(error: unknown) => void>();
  readonly #closing = new AbortController();
  /** The stream for new calls. */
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
    stream.onShutdown = (unreadIndex) =>
      this.#detachStream(stream, new Error("it is shutting down"), (call) => call.frameIndex >= unreadIndex);
    stream.onClose = (cause) => {
      for (const call of this.#calls.values())
        if (call.stream === stream && !call.isIdempotent) call.finish(this.wrapFailure(cause));
      this.#detachStream(stream, cause, () => true);
    };
    this.#sendCalls();
  }

  /** Sends no further call on stream, and moves those of its calls that isRepeated selects to the next agent. */
  #detachStream(stream: FrameStream, cause: Error, isRepeated: (call: Call) => boolean): void {
    if (this.#stream === stream) this.#stream = undefined;
    for (const call of this.#calls.values()) if (call.stream === stream && isRepeated(call)) call.stream = undefined;
    this.#expireCalls(cause);
    this.#sendCalls();
  }

  #sendCalls(calls = this.#listUnsentCalls()): void {
    if (!this.#stream) return void this.#reconnect();
    for (const [id, call] of calls) {
      call.stream = this.#stream;
      call.reconnectDeadlineMs = undefined;
      call.frameIndex = this.#stream.writeFrame(id, call.path, call.body);
    }
  }

  /** Fails the calls in flight, and all later ones. */
  close(): void {
    const buildError = () => new DilmunError("invalid_argument", "the client is closed");
    for (const call of this.#calls.values()) call.finish(buildError());
    for (const reject of this.#callbackRejecters) reject(buildError());
    this.#closing.abort();
    this.#stream?.close();
  }

  /** Returns the result of the application's callback, unless signal, close or the timeout ends the wait. */
  async runCallback<Result>(
    callback: () => Promise<Result>,
    { signal, timeoutMs, buildTimeoutError }: { signal?: AbortSignal; timeoutMs: number; buildTimeoutError(): Error },
  ): Promise<Result> {
    signal?.throwIfAborted();
    checkArgument(!this.#closing.signal.aborted, "the client is closed");
    let rejectWait!: (error: unknown) => void;
    const interruption = new Promise<never>((_, reject) => this.#callbackRejecters.add((rejectWait = reject)));
    const timer = setTimeout(() => rejectWait(buildTimeoutError()), timeoutMs);
    const removeAbortHandler = addAbortHandler(signal, rejectWait);
    try {
      return await Promise.race([interruption, callback()]);
    } finally {
      clearTimeout(timer);
      removeAbortHandler();
      this.#callbackRejecters.delete(rejectWait);
    }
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
      let timer: NodeJS.Timeout | undefined;
      const finish = (error: unknown, frame?: Frame) => {
        if (!this.#calls.delete(id)) return;
        clearTimeout(timer);
        removeAbortHandler();
        if (frame) return resolve(frame);
        call.stream?.writeFrame(id);
        reject(error);
      };
      const call: Call = { path, body, isIdempotent, frameIndex: 0, finish };
      const handleTimeout = () =>
        finish(this.wrapFailure((!call.stream && this.#lastFailure) || "no answer within the timeout"));
      const removeAbortHandler = addAbortHandler(signal, finish);
      this.#calls.set(id, call);
      this.#sendCalls([[id, call]]);
      // The frame is written at the next tick, so the application's synchronous work until then must not count.
      process.nextTick(() => {
        // After the event loop was blocked, it reads the responses that have arrived before it runs handleTimeout.
        if (this.#calls.has(id)) timer = setTimeout(setImmediate, timeoutMs, handleTimeout);
      });
    });
    if (response.status !== STATUS_OK) throw decodeErrorBody(response.status, response.body);
    return fromBinary(method.output, response.body);
  }

  async #reconnect(): Promise<void> {
    if (this.#isConnecting) return;
    this.#isConnecting = true;
    while (!this.#stream && this.#listUnsentCalls().length > 0) {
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

  #listUnsentCalls(): [number, Call][] {
    return [...this.#calls].filter(([, call]) => !call.stream);
  }

  #expireCalls(cause: unknown): void {
    for (const [, call] of this.#listUnsentCalls()) {
      call.reconnectDeadlineMs ??= performance.now() + this.timeoutMs;
      if (cause instanceof DilmunError || performance.now() > call.reconnectDeadlineMs)
        call.finish(this.wrapFailure(cause));
    }
  }

  wrapFailure(cause: unknown): DilmunError {
    return new DilmunError("unavailable", this.connector.describeFailure(getErrorMessage(cause)), { cause });
  }
}
