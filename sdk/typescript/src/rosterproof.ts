import { ed25519 } from "@noble/curves/ed25519.js";
import { decode } from "cborg";
import { computeDigest, verifyEd25519 } from "./crypto.js";
import { type Roster, THRESHOLD } from "./topology.js";

/** One member's part of a proof. docs/api.md describes it under "Roster proofs". */
export type RosterProofPart = [
  roster: [version: number, keys: Uint8Array[], serials: number[]],
  groupKey: Uint8Array,
  endorsement: Uint8Array,
  publicShare: Uint8Array,
  signature: Uint8Array,
];

type Point = InstanceType<typeof ed25519.Point>;

interface PublicShare {
  x: bigint;
  point: Point;
}

/** A multiple of the denominator of every Lagrange coefficient over x = 1..7, which keeps the scalars short. */
const LAGRANGE_DENOMINATOR = 720n;

function listSubsets<T>(items: T[], size: number): T[][] {
  if (size === 0) return [[]];
  return items.flatMap((item, index) => listSubsets(items.slice(index + 1), size - 1).map((rest) => [item, ...rest]));
}

/** Returns LAGRANGE_DENOMINATOR times the point at x = 0. */
function interpolateKey(shares: PublicShare[]): Point {
  return shares.reduce((sum, { x, point }) => {
    const others = shares.map((share) => share.x).filter((other) => other !== x);
    const numerator = others.reduce((product, other) => product * other, LAGRANGE_DENOMINATOR);
    const factor = numerator / others.reduce((product, other) => product * (other - x), 1n);
    return factor < 0n ? sum.subtract(point.multiplyUnsafe(-factor)) : sum.add(point.multiplyUnsafe(factor));
  }, ed25519.Point.ZERO);
}

/** Collects the parts of one proof, at most one per seat. */
export class RosterProofVerifier {
  readonly #sharesByClaim = new Map<string, PublicShare[]>();

  constructor(
    private readonly scope: [clusterId: string, group: number],
    private readonly trusted: Roster,
  ) {}

  /** Returns the roster of an untrusted part if that completes a proof. Throws if the part is invalid. */
  addPart(seat: number, encodedPart: Uint8Array): Roster | undefined {
    const [roster, groupKey, endorsement, publicShare, signature] = decode(encodedPart) as RosterProofPart;
    const keyDigest = computeDigest("group-key", this.scope, groupKey);
    const rosterDigest = computeDigest("roster-proof", this.scope, roster);
    if (
      !verifyEd25519(this.trusted.keys[seat]!, keyDigest, endorsement) ||
      !verifyEd25519(publicShare, rosterDigest, signature)
    ) {
      throw new Error("a part of a roster proof has an invalid signature");
    }
    const claim = keyDigest.toString("hex") + rosterDigest.toString("hex");
    const earlierShares = this.#sharesByClaim.get(claim) ?? [];
    const share = { x: BigInt(seat + 1), point: ed25519.Point.fromBytes(publicShare) };
    this.#sharesByClaim.set(claim, [...earlierShares, share]);
    const isProven = listSubsets(earlierShares, THRESHOLD - 1).some((others) =>
      interpolateKey([...others, share]).equals(ed25519.Point.fromBytes(groupKey).multiplyUnsafe(LAGRANGE_DENOMINATOR)),
    );
    return isProven ? { version: roster[0], keys: roster[1] } : undefined;
  }
}
