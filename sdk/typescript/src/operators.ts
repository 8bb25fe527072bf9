// Verifies who signed a topology. docs/formats.md has the digests; internal/model/topology is the reference.
import { base64, hex } from "@scure/base";
import { areBytesEqual, computeDigest, verifyEd25519 } from "./crypto.js";

const SINGLE_OPERATOR_FORMAT = 1;
const QUORUM_FORMAT = 2;

interface Signature {
  public_key: string;
  signature: string;
}

interface OperatorSet {
  threshold: number;
  members: { name: string; public_key: string }[];
}

/** A topology document, without its body. */
export interface Envelope {
  format: number;
  signature?: string;
  handovers?: { operators: OperatorSet; after_version: number; approvals?: Signature[] }[];
  approvals?: Signature[];
  revocations?: (Signature & { credential_id: string })[];
}

/** The operators of a topology, and those before them. */
export interface Authority {
  /** The digest of each prefix of the handovers, in hex, from the empty one. */
  chainDigests: string[];
  /** The version after which each handover took place. */
  afterVersions: number[];
  /** The last version that a quorum approved, or 0 under a single operator. */
  approvedVersion: number;
}

/** Verifies every signature of a document whose body has the given digest. */
export function verifyEnvelope(
  envelope: Envelope,
  bodyDigest: Uint8Array,
  { version, credentials }: { version: number; credentials: { id: string }[] | null },
  rootKey: Uint8Array,
): { authority: Authority; version: number } {
  const { handovers = [], revocations = [] } = envelope;
  const expectedFormat = handovers.length > 0 ? QUORUM_FORMAT : SINGLE_OPERATOR_FORMAT;
  if (envelope.format !== expectedFormat)
    throw new Error(`its format is ${envelope.format}, expected ${expectedFormat}`);
  let chainDigest: Uint8Array = new Uint8Array(32);
  const afterVersions = handovers.map((link) => link.after_version);
  const authority = { chainDigests: [hex.encode(chainDigest)], afterVersions, approvedVersion: 0 };
  if (handovers.length === 0) {
    if (!verifyEd25519(rootKey, bodyDigest, base64.decode(envelope.signature ?? "")))
      throw new Error("it is not signed by this cluster's operator key, or was edited after signing");
    return { authority, version };
  }

  let operators: OperatorSet = { threshold: 1, members: [{ name: "", public_key: hex.encode(rootKey) }] };
  for (const [index, link] of handovers.entries()) {
    const encoded = encodeOperators(link.operators);
    chainDigest = computeDigest("handover", rootKey, chainDigest, encoded, link.after_version);
    const isFirstOfCluster =
      index === 0 && link.after_version === 0 && areBytesEqual(computeDigest("first-operators", encoded), rootKey);
    if (!isFirstOfCluster) verifyQuorum(operators, chainDigest, link.approvals);
    operators = link.operators;
    authority.chainDigests.push(hex.encode(chainDigest));
  }
  let digest = computeDigest("approval", chainDigest, bodyDigest);
  verifyQuorum(operators, digest, envelope.approvals);
  const credentialIds = new Set(credentials?.map(({ id }) => id));
  for (const revocation of revocations) {
    // Otherwise one operator could raise the version without limit, and the client would ignore later topologies.
    if (!credentialIds.delete(revocation.credential_id)) throw new Error("a revocation names no credential");
    digest = computeDigest("revocation", digest, revocation.credential_id);
    verifyQuorum({ ...operators, threshold: 1 }, digest, [revocation]);
  }
  return { authority: { ...authority, approvedVersion: version }, version: version + revocations.length };
}

/** Reports whether the operators of next are those of present, or were appointed by them. */
export function followsAuthority(next: Authority, present: Authority): boolean {
  const index = present.chainDigests.length - 1;
  return (
    next.chainDigests[index] === present.chainDigests[index] &&
    Math.min(next.approvedVersion, next.afterVersions[index] ?? Infinity) >= present.approvedVersion
  );
}

function encodeOperators({ threshold, members }: OperatorSet): unknown {
  return { threshold, members: members.map(({ name, public_key }) => ({ name, public_key: hex.decode(public_key) })) };
}

function verifyQuorum({ threshold, members }: OperatorSet, digest: Uint8Array, signatures: Signature[] = []): void {
  const count = members.filter(({ public_key }) => {
    const found = signatures.find((candidate) => candidate.public_key === public_key);
    return found && verifyEd25519(hex.decode(public_key), digest, base64.decode(found.signature));
  }).length;
  if (count < threshold)
    throw new Error(`it has ${count} valid approvals of this cluster's operators, expected ${threshold}`);
}
