import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import type { Interceptor } from "@connectrpc/connect";
import { DilmunError, checkArgument, getErrorMessage } from "./errors.js";
import { ANY_AUTHORITY, NodeConnection } from "./node.js";
import { followsAuthority } from "./operators.js";
import { Pacer } from "./pacing.js";
import type { Profile } from "./profile.js";
import { SEAT_COUNT, THRESHOLD, type Topology, parseTopology } from "./topology.js";

/** The number of random nodes that one poll for the topology asks. */
const TOPOLOGY_SOURCE_COUNT = 14;
/** How long a poll waits for other nodes after the first answer. */
const POLL_GRACE_PERIOD_MS = 250;
/** Bounds the polls that a node can cause by claiming a version that it does not have. */
const MIN_POLL_INTERVAL_MS = 200;
/** A handshake costs a node more than a signature, so a client opens a connection by choice only after this many successes. */
const SUCCESSES_PER_CONNECTION = 64;

/** Holds the newest verified topology, and the connections to its nodes. */
export class Router {
  readonly pacer = new Pacer();
  readonly #nodes = new Map<string, NodeConnection>();
  #topology: Topology | undefined;
  #nextPollAtMs = 0;
  #isClosed = false;

  constructor(
    private readonly profile: Pick<Profile, "caCertificate" | "operatorPublicKey" | "seeds">,
    readonly timeoutMs: number,
    private readonly interceptors: Interceptor[],
  ) {}

  get topology(): Topology {
    checkArgument(this.#topology !== undefined, "no node has supplied a topology; check the profile's seeds");
    return this.#topology;
  }

  /** Verifies document, and uses it if it is newer. */
  adoptTopology(document: Uint8Array): void {
    const next = parseTopology(document, this.profile.operatorPublicKey);
    const current = this.#topology;
    if (current) {
      checkArgument(
        next.clusterId === current.clusterId,
        `the topology is of cluster ${next.clusterId}, expected ${current.clusterId}`,
      );
      if (next.version <= current.version) return;
      checkArgument(
        followsAuthority(next.authority, current.authority),
        `topology version ${next.version} is signed by operators who have been replaced`,
      );
      checkArgument(
        next.groups.length >= current.groups.length,
        `the topology has ${next.groups.length} groups, expected at least ${current.groups.length}`,
      );
    }
    this.#topology = next;
  }

  /** Adopts the newest topology that the nodes have. It fails only if none answers. */
  async pollTopology(nodes = this.#listTopologySources()): Promise<void> {
    const controller = new AbortController();
    setMaxListeners(0, controller.signal);
    const options = { signal: controller.signal, timeoutMs: this.timeoutMs };
    const polls = nodes.map(async (node) => {
      const { document } = await node.cluster.getTopology(
        { knownVersion: BigInt(this.#topology?.version ?? 0) },
        options,
      );
      if (document.length > 0 || !this.#topology) this.adoptTopology(document);
    });
    try {
      await Promise.any(polls);
      await Promise.race([
        Promise.allSettled(polls),
        sleep(POLL_GRACE_PERIOD_MS, undefined, { signal: controller.signal }),
      ]);
    } catch (error) {
      const cause = getErrorMessage((error as AggregateError).errors[0]);
      throw new DilmunError(
        "unavailable",
        `none of ${nodes.length} nodes supplied a topology; ${nodes[0]?.address}: ${cause}`,
      );
    } finally {
      controller.abort();
    }
  }

  /** Polls in the background, unless another poll has just started. */
  startTopologyPoll(nodes?: NodeConnection[]): void {
    if (performance.now() < this.#nextPollAtMs || this.#isClosed) return;
    this.#nextPollAtMs = performance.now() + MIN_POLL_INTERVAL_MS;
    // A failure is ignored: the next response or failed call starts another poll.
    this.pollTopology(nodes).catch(() => undefined);
  }

  /** Reports whether the group exists, if necessary in a newer topology. */
  async findGroup(group: number): Promise<boolean> {
    // If no node answers, the known topology decides.
    if (group >= this.topology.groups.length) await this.pollTopology().catch(() => undefined);
    return this.topology.groups[group] !== undefined;
  }

  /** Returns the members of a group in random order, with the avoided ones last, and for a light client the connected ones first. */
  listMembers(group: number): NodeConnection[] {
    const addresses = this.topology.groups[group]?.addresses ?? [];
    const members = addresses.map((address, seat) => this.#getNode(group * SEAT_COUNT + seat, address));
    const successCount = members.reduce((sum, node) => sum + node.successCount, 0);
    const mayConnect = successCount >= SUCCESSES_PER_CONNECTION * members.filter((node) => node.isConnected()).length;
    return sortByRank(
      members,
      (node) => 2 * Number(node.checkAvoided()) + Number(!mayConnect && !node.isConnected()) + Math.random(),
    );
  }

  /** Reports whether at least 4 members of the group are not avoided. */
  hasQuorum(group: number): boolean {
    return this.listMembers(group)[THRESHOLD - 1]?.checkAvoided() === false;
  }

  checkOpen(): void {
    checkArgument(!this.#isClosed, "the client is closed");
  }

  close(): void {
    this.#isClosed = true;
    for (const node of this.#nodes.values()) node.close();
  }

  #listTopologySources(): NodeConnection[] {
    const known = (this.#topology?.groups ?? [])
      .flatMap((group) => group.addresses)
      .map((address, node) => ({ node, address }));
    const sources = [...(this.profile.seeds ?? []), ...sortByRank(known, Math.random).slice(0, TOPOLOGY_SOURCE_COUNT)];
    return sources.map(({ node, address }) => this.#getNode(node, address));
  }

  /** Asks a node whose certificate has an unknown CA for the topology that names that CA. */
  async #fetchAuthorities(number: number, address: string): Promise<void> {
    const node = new NodeConnection(number, address, {
      getCaCertificates: () => ANY_AUTHORITY,
      interceptors: [],
      observeTopologyVersion: () => undefined,
    });
    // After a failure, the next handshake fails with its own error.
    await this.pollTopology([node]).catch(() => undefined);
    node.close();
  }

  #getNode(number: number, address: string): NodeConnection {
    this.checkOpen();
    const endpoint = `${number} ${address}`;
    const node =
      this.#nodes.get(endpoint) ??
      new NodeConnection(number, address, {
        getCaCertificates: () => this.#topology?.caCertificates ?? this.profile.caCertificate,
        onUnknownAuthority: () => this.#fetchAuthorities(number, address),
        interceptors: this.interceptors,
        observeTopologyVersion: (source, version) => {
          if (this.#topology && version > this.#topology.version) this.startTopologyPoll([source]);
        },
      });
    this.#nodes.set(endpoint, node);
    return node;
  }
}

function sortByRank<Item>(items: Item[], getRank: (item: Item) => number): Item[] {
  const ranked = items.map((item) => ({ item, rank: getRank(item) }));
  return ranked.sort((left, right) => left.rank - right.rank).map(({ item }) => item);
}
