import { decode } from "cborg";
import { areBytesEqual, computeDigest, verifyEd25519 } from "./crypto.js";
import { getErrorMessage } from "./errors.js";
import type { NodeConnection } from "./node.js";
import { RosterProofVerifier } from "./rosterproof.js";
import type { Router } from "./router.js";
import { type Roster, SEAT_COUNT, THRESHOLD } from "./topology.js";

/** The number of links that cost about as much as a proof. */
const MAX_FOLLOWED_LINK_COUNT = 8;
/** Leaves a call time to follow the links instead. */
const PROOF_TIMEOUT_MS = 500;
const PROOF_HEDGE_DELAY_MS = PROOF_TIMEOUT_MS / 5;

/** One change of roster, certified by the previous roster. A missing signature is empty. */
export type RosterLink = [
  roster: [version: number, keys: Uint8Array[], serials: number[]],
  certificate: [position: [index: number, logHash: Uint8Array, rosterDigest: Uint8Array], signatures: Uint8Array[]],
];

/**
 * Verifies the untrusted link that succeeds previous, and returns its roster.
 * A malformed roster cannot pass, because no honest member signs its digest.
 */
export function verifyRosterLink(clusterId: string, group: number, previous: Roster, encodedLink: Uint8Array): Roster {
  const [roster, [position, signatures]] = decode(encodedLink) as RosterLink;
  const [version, keys] = roster;
  if (version !== previous.version + 1)
    throw new Error(`roster version ${version} does not follow version ${previous.version}`);
  if (!areBytesEqual(computeDigest("roster", roster), position[2])) {
    throw new Error(`the certificate of roster version ${version} names another roster`);
  }
  const digest = computeDigest("position", [clusterId, group], position);
  const signerCount = previous.keys.filter(
    (key, seat) => signatures[seat]?.length && verifyEd25519(key, digest, signatures[seat]),
  ).length;
  if (signerCount < THRESHOLD) {
    throw new Error(`roster version ${version} has ${signerCount} valid signatures, expected at least ${THRESHOLD}`);
  }
  return { version, keys };
}

/** Follows each group's member keys from its checkpoint in the topology. */
export class RosterFollower {
  readonly #newestByGroup = new Map<number, Roster>();
  readonly #proofsByGroup = new Map<number, Promise<void>>();

  constructor(private readonly router: Router) {}

  /** Returns the newest roster that the client has verified. The group must be in the topology. */
  getRoster(group: number): Roster {
    const { checkpoint } = this.router.topology.groups[group]!;
    const newest = this.#newestByGroup.get(group);
    return newest && newest.version > checkpoint.version ? newest : checkpoint;
  }

  /** Advances the roster if 4 members prove a newer one. Concurrent calls share one proof. */
  #skipLinks(group: number): Promise<void> {
    const proof =
      this.#proofsByGroup.get(group) ??
      this.#fetchProvenRoster(group).then((proven) => {
        this.#proofsByGroup.delete(group);
        if (proven && proven.version > this.getRoster(group).version) this.#newestByGroup.set(group, proven);
      });
    this.#proofsByGroup.set(group, proof);
    return proof;
  }

  #fetchProvenRoster(group: number): Promise<Roster | undefined> {
    const trusted = this.getRoster(group);
    const verifier = new RosterProofVerifier([this.router.topology.clusterId, group], trusted);
    const members = this.router.listMembers(group);
    return new Promise((resolve) => {
      let isSettled = false;
      let failureCount = 0;
      let pendingCount = 0;
      const settleProof = (roster?: Roster) => {
        isSettled = true;
        clearTimeout(timer);
        resolve(roster);
      };
      const requestPart = async ({ seat, cluster }: NodeConnection) => {
        pendingCount++;
        try {
          const { part } = await cluster.proveRoster(
            { memberKey: trusted.keys[seat] },
            { timeoutMs: PROOF_TIMEOUT_MS },
          );
          const proven = isSettled ? undefined : verifier.addPart(seat, part);
          if (proven) settleProof(proven);
        } catch {
          if (SEAT_COUNT - ++failureCount < THRESHOLD) settleProof();
        }
        if (--pendingCount === 0 && !isSettled) requestRemainingParts();
      };
      const requestRemainingParts = () => {
        members.splice(0).forEach(requestPart);
        if (pendingCount === 0) settleProof();
      };
      // A handshake costs more than the whole proof, so the other members are asked only if these 4 do not complete it.
      const timer = setTimeout(requestRemainingParts, PROOF_HEDGE_DELAY_MS);
      members.splice(0, THRESHOLD).forEach(requestPart);
    });
  }

  /** Verifies the node's links until the client knows minVersion, or the node has no more. */
  async followRoster(group: number, node: NodeConnection, minVersion: bigint, signal: AbortSignal): Promise<Roster> {
    for (let known = this.getRoster(group); known.version < minVersion; known = this.getRoster(group)) {
      if (known.version + MAX_FOLLOWED_LINK_COUNT < minVersion) {
        await this.#skipLinks(group);
        if ((known = this.getRoster(group)).version >= minVersion) break;
      }
      let links: Uint8Array[];
      try {
        ({ links } = await node.cluster.listRosterLinks({ afterVersion: BigInt(known.version) }, { signal }));
      } catch (error) {
        signal.throwIfAborted();
        // A node drops the links before its checkpoint, which is in its topology.
        await this.router.pollTopology([node]);
        if (this.getRoster(group).version > known.version) continue;
        throw new Error(`cannot fetch roster links: ${getErrorMessage(error)}`);
      }
      if (links.length === 0) break;
      // A concurrent attempt may have verified some of the links meanwhile.
      const current = this.getRoster(group);
      const { clusterId } = this.router.topology;
      const unverified = links.slice(current.version - known.version);
      this.#newestByGroup.set(
        group,
        unverified.reduce((previous, link) => verifyRosterLink(clusterId, group, previous, link), current),
      );
    }
    return this.getRoster(group);
  }
}
