import { type SecureContext, createSecureContext } from "node:tls";
import type { DescMethodUnary, DescService } from "@bufbuild/protobuf";
import { type Client, type Interceptor, makeAnyClient } from "@connectrpc/connect";
import { ClusterService } from "./generated/dilmun/v1/cluster_pb.js";
import { KeyService } from "./generated/dilmun/v1/keys_pb.js";
import { SessionManager } from "./session.js";
import { SEAT_COUNT } from "./topology.js";
import { type UnaryRequest, type UnaryResponse, callUnaryMethod } from "./unary.js";

const PROBE_TIMEOUT_MS = 3000;

/** The time between probes of an avoided node. */
export const PROBE_INTERVAL_MS = 500;

/** Accepts every server. It is only for fetching a topology, which is public and proves itself. */
export const ANY_AUTHORITY = Symbol();

export interface NodeOptions {
  getCaCertificates: () => string | typeof ANY_AUTHORITY;
  /** A request that failed on an unknown CA waits for this, and is sent again if the CAs have changed. */
  onUnknownAuthority?: () => Promise<void>;
  interceptors: Interceptor[];
  /** Receives the unverified topology version in each response. */
  observeTopologyVersion(node: NodeConnection, version: number): void;
}

/** The API of one node, on an HTTP/2 connection that opens on first use. */
export class NodeConnection {
  readonly seat: number;
  readonly keys: Client<typeof KeyService>;
  readonly cluster: Client<typeof ClusterService>;
  successCount = 0;
  readonly #sessionManager: SessionManager;
  /** Undefined for a healthy node. For an avoided one it is the time of the next probe, or Infinity during a probe. */
  #probeAtMs: number | undefined;
  #authorityFetch: Promise<void> | undefined;

  constructor(
    readonly number: number,
    readonly address: string,
    private readonly options: NodeOptions,
  ) {
    this.seat = number % SEAT_COUNT;
    this.#sessionManager = new SessionManager(`https://${address}`, () => {
      const ca = options.getCaCertificates();
      const rejectUnauthorized = ca !== ANY_AUTHORITY;
      return { secureContext: getSecureContext(ca), rejectUnauthorized, servername: `node-${number}.dilmun` };
    });
    this.keys = this.#createClient(KeyService);
    this.cluster = this.#createClient(ClusterService);
  }

  /** Of Connect's call options, the methods take only signal, timeoutMs and headers in a record. */
  #createClient<Service extends DescService>(service: Service): Client<Service> {
    const origin = `https://${this.address}`;
    const sendRequest = (request: UnaryRequest) => this.#sendRequest(request);
    return makeAnyClient(service, (method) => (message, { signal, timeoutMs, headers } = {}) => {
      const options = { signal, timeoutMs, headers: { ...headers, "dilmun-direct": "1" } };
      return callUnaryMethod(
        origin,
        method as DescMethodUnary,
        message,
        options,
        this.options.interceptors,
        sendRequest,
      );
    }) as Client<Service>;
  }

  async #sendRequest(request: UnaryRequest): Promise<UnaryResponse> {
    const { options } = this;
    const usedCertificates = options.getCaCertificates();
    const response = await this.#sessionManager.sendRequest(request).catch(async (error: unknown) => {
      if (!isUnknownAuthority(error)) throw error;
      await (this.#authorityFetch ??= options.onUnknownAuthority?.().finally(() => (this.#authorityFetch = undefined)));
      if (options.getCaCertificates() === usedCertificates) throw error;
      return this.#sessionManager.sendRequest(request);
    });
    options.observeTopologyVersion(this, Number(response.headers["dilmun-topology-version"]));
    return response;
  }

  /** Avoids the node until it answers a request, or a probe that starts after probeDelayMs. */
  recordMiss(probeDelayMs: number): void {
    this.#probeAtMs ??= performance.now() + probeDelayMs;
  }

  isConnected(): boolean {
    return this.#sessionManager.hasSession();
  }

  hasRespondedSince(sinceMs: number): boolean {
    return this.#sessionManager.hasReadSince(sinceMs);
  }

  sendPing(): void {
    this.#sessionManager.sendPing();
  }

  recordSuccess(weight = 1): void {
    this.successCount += weight;
    this.#probeAtMs = undefined;
  }

  /** Reports whether the node is avoided. It starts a probe when one is due, so that no request pays for it. */
  checkAvoided(): boolean {
    if (this.#probeAtMs === undefined) return false;
    if (this.#probeAtMs <= performance.now()) void this.#sendProbe();
    return true;
  }

  async #sendProbe(): Promise<void> {
    this.#probeAtMs = Infinity;
    const startMs = performance.now();
    const response = await this.cluster.probe({}, { timeoutMs: PROBE_TIMEOUT_MS }).catch(() => undefined);
    // A connection can be dead without an error, for example after a reboot of the node's machine.
    if (!response) this.#sessionManager.resetIfSilent(startMs);
    if (this.#probeAtMs === Infinity)
      this.#probeAtMs = response?.isServing ? undefined : performance.now() + PROBE_INTERVAL_MS;
  }

  close(): void {
    this.#sessionManager.close();
  }
}

/** Creating a context costs half as much as a handshake. The map grows only with the CAs of verified topologies. */
const secureContexts = new Map<string | typeof ANY_AUTHORITY, SecureContext>();

function getSecureContext(ca: string | typeof ANY_AUTHORITY): SecureContext {
  const context =
    secureContexts.get(ca) ?? createSecureContext({ ca: ca === ANY_AUTHORITY ? undefined : ca, minVersion: "TLSv1.3" });
  secureContexts.set(ca, context);
  return context;
}

/** OpenSSL gives the second code if the unknown CA has the name of a known one. */
const UNKNOWN_AUTHORITY_CODES: unknown[] = ["UNABLE_TO_VERIFY_LEAF_SIGNATURE", "CERT_SIGNATURE_FAILURE"];

function isUnknownAuthority(error: unknown): boolean {
  if (!(error instanceof Error)) return false;
  return UNKNOWN_AUTHORITY_CODES.includes((error as NodeJS.ErrnoException).code) || isUnknownAuthority(error.cause);
}
