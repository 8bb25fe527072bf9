import {
  type ClientHttp2Session,
  type ClientHttp2Stream,
  type OutgoingHttpHeaders,
  type SecureClientSessionOptions,
  connect,
} from "node:http2";

const HANDSHAKE_TIMEOUT_MS = 3000;
const KEEP_ALIVE_DELAY_MS = 10_000;

/**
 * Holds the HTTP/2 session to one node, for Connect's transport. Each session and stream has an
 * "error" listener for its whole life, so a connection event fails requests and nothing else.
 * Connect's own Http2SessionManager removes the listener while an error can be pending, which ends the process.
 */
export class SessionManager {
  /** The number of open streams of each session that is not closed. A session drains after GOAWAY. */
  readonly #streamCounts = new Map<ClientHttp2Session, number>();
  #current: ClientHttp2Session | undefined;
  #lastReadMs = 0;
  #isClosed = false;

  constructor(
    readonly authority: string,
    private readonly getOptions: () => SecureClientSessionOptions,
  ) {}

  async request(method: string, path: string, headers: OutgoingHttpHeaders): Promise<ClientHttp2Stream> {
    if (this.#isClosed) throw new Error("the client is closed");
    if (!this.#current || this.#current.closed || this.#current.destroyed) this.#current = this.#openSession();
    const session = this.#current;
    const stream = session.request({ ...headers, ":method": method, ":path": path });
    let hasResponse = false;
    this.#countStreams(session, 1);
    stream.on("error", ignoreError);
    stream.once("response", () => (hasResponse = true));
    stream.once("close", () => {
      this.#countStreams(session, -1);
      // The transport would wait for ever on a stream that closes with NO_ERROR before its response.
      if (!hasResponse) stream.emit("error", new Error("the connection closed before the response"));
    });
    return stream;
  }

  /** Reports whether a session is open or opening. */
  hasSession(): boolean {
    return this.#streamCounts.size > 0;
  }

  notifyResponseByteRead(): void {
    this.#lastReadMs = performance.now();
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
