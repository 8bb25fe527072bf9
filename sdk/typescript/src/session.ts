import { type ClientHttp2Session, type SecureClientSessionOptions, connect, constants } from "node:http2";
import type { UnaryRequest, UnaryResponse } from "./unary.js";

const MAX_RESPONSE_SIZE = 4 << 20;
const HANDSHAKE_TIMEOUT_MS = 3000;
const KEEP_ALIVE_DELAY_MS = 10_000;

/**
 * Holds the HTTP/2 session to one node. Each session and stream has an "error"
 * listener for its whole life, so a connection event fails requests and nothing else.
 */
export class SessionManager {
  /** The number of open streams of each session that is not closed. A session drains after GOAWAY. */
  readonly #streamCounts = new Map<ClientHttp2Session, number>();
  #current: ClientHttp2Session | undefined;
  #lastReadMs = 0;
  #isPinging = false;
  #isClosed = false;

  constructor(
    private readonly authority: string,
    private readonly getOptions: () => SecureClientSessionOptions,
  ) {}

  /** The headers and the body leave in one write. An abort or a timeout cancels the stream. */
  sendRequest({ path, headers, body, signal, timeoutMs }: UnaryRequest): Promise<UnaryResponse> {
    return new Promise((resolve, reject) => {
      signal?.throwIfAborted();
      if (this.#isClosed) throw new Error("the client is closed");
      if (!this.#current || this.#current.closed || this.#current.destroyed) this.#current = this.#openSession();
      const session = this.#current;
      const stream = session.request({ ...headers, ":method": "POST", ":path": path });
      const cancelStream = (reason: unknown) => {
        reject(reason);
        stream.close(constants.NGHTTP2_CANCEL);
      };
      const handleAbort = () => cancelStream(signal?.reason);
      signal?.addEventListener("abort", handleAbort);
      const timer =
        timeoutMs && setTimeout(() => cancelStream(new Error(`no response within ${timeoutMs} ms`)), timeoutMs);
      this.#countStreams(session, 1);
      let isComplete = false;
      stream.on("error", reject).on("close", () => {
        signal?.removeEventListener("abort", handleAbort);
        clearTimeout(timer);
        this.#countStreams(session, -1);
        if (!isComplete) reject(new Error(`the stream closed before its response ended, with code ${stream.rstCode}`));
      });
      stream.on("response", (headers) => {
        this.#lastReadMs = performance.now();
        const chunks: Buffer[] = [];
        let size = 0;
        stream.on("data", (chunk: Buffer) => {
          if ((size += chunk.length) <= MAX_RESPONSE_SIZE) chunks.push(chunk);
          else cancelStream(new Error(`the response is larger than the limit of ${MAX_RESPONSE_SIZE} bytes`));
        });
        stream.on("end", () => {
          // A stream that was reset, or whose session has ended, emits "end" too.
          isComplete = !stream.destroyed && !stream.rstCode;
          if (isComplete) resolve({ status: headers[":status"]!, headers, body: Buffer.concat(chunks) });
        });
      });
      stream.end(body);
    });
  }

  /** Reports whether a session is open or opening. */
  hasSession(): boolean {
    return this.#streamCounts.size > 0;
  }

  /** Sends an HTTP/2 ping unless one is in flight. Its acknowledgement counts as a response. */
  sendPing(): void {
    if (this.#isPinging || !this.#current || this.#current.destroyed) return;
    this.#isPinging = true;
    this.#current.ping((error) => {
      this.#isPinging = false;
      if (!error) this.#lastReadMs = performance.now();
    });
  }

  hasReadSince(sinceMs: number): boolean {
    return this.#lastReadMs >= sinceMs;
  }

  /** Destroys the sessions unless a response has arrived since sinceMs. The next request reconnects. */
  resetIfSilent(sinceMs: number): void {
    if (!this.hasReadSince(sinceMs)) for (const session of this.#streamCounts.keys()) session.destroy();
  }

  /** Fails the requests in flight, and all later ones. */
  close(): void {
    this.#isClosed = true;
    this.resetIfSilent(Infinity);
  }

  #openSession(): ClientHttp2Session {
    const session = connect(this.authority, this.getOptions());
    const handshakeTimer = setTimeout(
      () => session.destroy(new Error(`no TLS handshake within ${HANDSHAKE_TIMEOUT_MS} ms`)),
      HANDSHAKE_TIMEOUT_MS,
    ).unref();
    this.#streamCounts.set(session, 0);
    // Node.js passes the error of a session to each of its streams.
    session.on("error", ignoreError);
    session.once("connect", (_, socket) => {
      clearTimeout(handshakeTimer);
      socket?.setKeepAlive(true, KEEP_ALIVE_DELAY_MS);
    });
    session.once("close", () => {
      clearTimeout(handshakeTimer);
      this.#streamCounts.delete(session);
    });
    return session;
  }

  /** An idle session does not keep the process alive. */
  #countStreams(session: ClientHttp2Session, change: number): void {
    const previousCount = this.#streamCounts.get(session);
    if (previousCount === undefined) return;
    this.#streamCounts.set(session, previousCount + change);
    if (previousCount + change > 0) session.ref();
    else session.unref();
  }
}

function ignoreError(): void {}
