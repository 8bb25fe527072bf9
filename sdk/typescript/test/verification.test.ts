// The interceptors in this file simulate corrupt members: they alter real responses before the client verifies them.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import { ed25519 } from "@noble/curves/ed25519.js";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { decode, encode } from "cborg";
import { selectAgreeingReports } from "../src/confirmation.js";
import { computeDigest } from "../src/crypto.js";
import type { ListRosterLinksResponse, ProveRosterResponse } from "../src/generated/dilmun/v1/cluster_pb.js";
import {
  type CreateKeysResponse,
  ErrorDetailSchema,
  type GetKeyResponse,
  type SignResponse,
} from "../src/generated/dilmun/v1/keys_pb.js";
import { loadProfile } from "../src/index.js";
import { type RosterLink, verifyRosterLink } from "../src/roster.js";
import { type RosterProofPart, RosterProofVerifier } from "../src/rosterproof.js";
import { parseTopology } from "../src/topology.js";
import { SCHEMES, assertRefusal, startCluster, waitUntil } from "./cluster.js";

// Member keys rotate once per refresh interval.
const cluster = await startCluster("--refresh-interval=10s");
const profile = await loadProfile(cluster.profilePath);
const topology = parseTopology(profile.topologyDocument!, profile.operatorPublicKey);
const { addresses, checkpoint } = topology.groups[0]!;
const client = await cluster.openClient();
const keys = await Promise.all(SCHEMES.map((scheme) => client.createKey(scheme)));
const digest = randomBytes(32);

/** Returns a client for which the first corruptCount members pass each response of method through alterResponse. */
function openAlteringClient<Response>(
  corruptCount: number,
  method: string,
  alterResponse: (response: Response) => unknown,
) {
  const interceptor: Interceptor = (next) => async (request) => {
    const response = await next(request);
    if (request.method.name === method && addresses.indexOf(new URL(request.url).host) < corruptCount) {
      alterResponse(response.message as Response);
    }
    return response;
  };
  return cluster.openClient({ interceptors: [interceptor] });
}

/** Returns a client that can learn a roster through method only, and passes its responses to recordResponse. */
function openSingleMethodClient<Response>(
  method: "ListRosterLinks" | "ProveRoster",
  recordResponse: (response: Response, seat: number) => unknown,
) {
  const interceptor: Interceptor = (next) => async (request) => {
    const { name } = request.method;
    if (name !== method && name.includes("Roster")) throw new ConnectError(name, Code.Unimplemented);
    const response = await next(request);
    if (name === method) recordResponse(response.message as Response, addresses.indexOf(new URL(request.url).host));
    return response;
  };
  return cluster.openClient({ interceptors: [interceptor] });
}

function flipBit(bytes: Uint8Array): void {
  bytes[bytes.length - 1]! ^= 1;
}

function negateS(response: SignResponse): void {
  const { r, s } = secp256k1.Signature.fromBytes(response.signature);
  response.signature = new secp256k1.Signature(r, secp256k1.Point.Fn.neg(s)).toBytes();
  response.recoveryId ^= 1;
}

test("no altered signature is returned", async () => {
  const ecdsaKey = keys[2]!;
  const cases: [keyId: string, alterResponse: (response: SignResponse) => unknown, path?: number[]][] = [
    ...keys.map(({ id }): (typeof cases)[number] => [id, (response) => flipBit(response.signature)]),
    [keys[0]!.id, (response) => flipBit(response.rootPublicKey)],
    [ecdsaKey.id, (response) => (response.recoveryId ^= 1)],
    [ecdsaKey.id, (response) => flipBit(response.chainCode), [1]],
    [ecdsaKey.id, negateS],
  ];
  for (const [keyId, alterResponse, path] of cases) {
    await assertRefusal(
      (await openAlteringClient(7, "Sign", alterResponse)).sign(keyId, digest, { path }),
      "no_quorum",
      /in the response/,
    );
    assert.equal(
      (await (await openAlteringClient(3, "Sign", alterResponse)).sign(keyId, digest, { path })).bytes.length,
      64,
    );
  }
});

test("3 members cannot alter a key record, and 4 altered records confirm nothing", async () => {
  const expected = keys[2]!;
  const alterations: ((response: GetKeyResponse) => unknown)[] = [
    ({ key }) => flipBit(key!.chainCode),
    ({ key }) => flipBit(key!.publicKey),
    ({ key }) => (key!.owner = randomBytes(32)),
    (response) => (response.attestation = undefined),
  ];
  const checkAlteration = async (alterResponse: (typeof alterations)[number]) => {
    const key = await (await openAlteringClient(3, "GetKey", alterResponse)).getKey(expected.id);
    assert.deepEqual([key.formatXpub(), key.owner], [expected.formatXpub(), undefined]);
    assert.equal((await (await openAlteringClient(4, "GetKey", alterResponse)).getKey(expected.id)).isConfirmed, false);
  };
  for (const alterResponse of alterations) await checkAlteration(alterResponse);
});

test("the attested answer to another creation is not accepted", async () => {
  let recorded: CreateKeysResponse | undefined;
  await (
    await openAlteringClient<CreateKeysResponse>(7, "CreateKeys", (response) => (recorded = response))
  ).createKey("ed25519");
  const replay = (response: CreateKeysResponse) => Object.assign(response, recorded);
  assert.notEqual(
    (await (await openAlteringClient(3, "CreateKeys", replay)).createKey("ed25519")).id,
    recorded!.keys[0]!.keyId,
  );
  await assertRefusal((await openAlteringClient(4, "CreateKeys", replay)).createKey("ed25519"), "no_quorum");
});

test("3 members cannot make a refusal final", async () => {
  const altering = await openAlteringClient(3, "Sign", () => {
    const detail = { desc: ErrorDetailSchema, value: { code: "key_deleted" } };
    throw new ConnectError("the key is deleted", Code.FailedPrecondition, undefined, [detail]);
  });
  for (let index = 0; index < 20; index++) assert.equal((await altering.sign(keys[0]!.id, digest)).signers.length, 4);
});

test("only 4 attestations make the refusal of a change final", async () => {
  const { id } = await client.createKey("ed25519");
  const openForgingClient = (corruptCount: number) =>
    openAlteringClient(corruptCount, "DisableKey", () => {
      const attestation = { signature: randomBytes(64) };
      const detail = { desc: ErrorDetailSchema, value: { code: "conflict", outcome: "rejected", attestation } };
      throw new ConnectError("the log rejected the request", Code.AlreadyExists, undefined, [detail]);
    });
  await assert.rejects((await openForgingClient(7)).disableKey(id), { outcome: "unknown" });
  assert.equal((await (await openForgingClient(3)).disableKey(id)).state, "disabled");
  await assert.rejects(client.cancelDeletion(id), { code: "conflict", outcome: "rejected" });
});

test("the client follows rotated member keys, and accepts only certified links", async () => {
  let links: Uint8Array[] = [];
  await waitUntil(async () => {
    const recorder = await openSingleMethodClient<ListRosterLinksResponse>("ListRosterLinks", (response) => {
      if (response.links.length > links.length) links = response.links;
    });
    assert.ok((await recorder.createKey("ed25519")).isConfirmed);
    assert.ok(links.length >= 2);
  });
  const verifyLink = (link: Uint8Array, group = 0) => verifyRosterLink(topology.clusterId, group, checkpoint, link);
  const verifyAlteredLink = (alterLink: (link: RosterLink) => unknown) => {
    const link = decode(links[0]!.slice()) as RosterLink;
    alterLink(link);
    return verifyLink(encode(link));
  };
  assert.notDeepEqual(verifyLink(links[0]!).keys, checkpoint.keys);
  assert.throws(() => verifyLink(links[1]!), /does not follow/);
  assert.throws(() => verifyLink(links[0]!, 1), /0 valid signatures/);
  assert.throws(() => verifyAlteredLink(([roster]) => flipBit(roster[1][0]!)), /another roster/);
  const keepThreeSignatures = ([, [, signatures]]: RosterLink) =>
    signatures
      .filter((signature) => signature.length > 0)
      .slice(3)
      .forEach(flipBit);
  assert.throws(() => verifyAlteredLink(keepThreeSignatures), /3 valid signatures/);
});

test("4 valid parts of a roster proof replace the links", async () => {
  const parts = new Map<number, Uint8Array>();
  const countParts = (alterPart: (part: RosterProofPart) => unknown, group = 0) => {
    const verifier = new RosterProofVerifier([topology.clusterId, group], checkpoint);
    const index = [...parts].findIndex(([seat, encodedPart]) => {
      const part = decode(encodedPart.slice()) as RosterProofPart;
      alterPart(part);
      return verifier.addPart(seat, encode(part));
    });
    return index + 1;
  };
  // The client asks for a proof only if it lacks more than 8 links.
  await waitUntil(async () => {
    await cluster.runCommand("key", "refresh", keys[0]!.id);
    parts.clear();
    const recorder = await openSingleMethodClient<ProveRosterResponse>("ProveRoster", ({ part }, seat) =>
      parts.set(seat, part),
    );
    assert.ok((await recorder.getKey(keys[0]!.id)).isConfirmed);
    assert.equal(
      countParts(() => {}),
      4,
    );
  });
  assert.throws(() => countParts(() => {}, 1), /invalid signature/);
  assert.throws(() => countParts(([roster]) => flipBit(roster[1][0]!)), /invalid signature/);
  assert.throws(() => countParts((part) => flipBit(part[2])), /invalid signature/);
  const signWithOtherShare = (part: RosterProofPart) => {
    const { secretKey, publicKey } = ed25519.keygen();
    part[3] = publicKey;
    part[4] = ed25519.sign(computeDigest("roster-proof", [topology.clusterId, 0], part[0]), secretKey);
  };
  assert.equal(countParts(signWithOtherShare), 0);
});

test("a read and its roster proof start at the same 4 members, and the proof continues past a silent one", async () => {
  const hosts: Record<string, string[]> = { GetKey: [], ProveRoster: [] };
  const initialCounts: number[] = [];
  const stallFirstProof: Interceptor = (next) => async (request) => {
    const { method, url, signal } = request;
    const sentHosts = hosts[method.name];
    if (!sentHosts) throw new ConnectError(method.name, Code.Unimplemented);
    if (sentHosts.push(new URL(url).host) === 1) {
      queueMicrotask(() => initialCounts.push(sentHosts.length));
      if (method.name === "ProveRoster") await sleep(60_000, undefined, { signal });
    }
    return next(request);
  };
  // The test above has made more than 8 links. On a busy machine a failover may ask a fifth member.
  await waitUntil(async () => {
    for (const list of [...Object.values(hosts), initialCounts]) list.length = 0;
    const caller = await cluster.openClient({ interceptors: [stallFirstProof] });
    assert.ok((await caller.getKey(keys[0]!.id)).isConfirmed);
    assert.deepEqual(initialCounts, [4, 4]);
    assert.deepEqual(hosts.ProveRoster!.slice(0, 4).sort(), hosts.GetKey!.slice(0, 4).sort());
    assert.equal(hosts.ProveRoster!.length, 7);
  });
});

test("attestations under member keys of different rosters do not add up", () => {
  const reports = [0, 1, 2, 3].map((seat) => ({ seat, messages: [], digest, attestedBy: checkpoint.keys[seat] }));
  assert.equal(selectAgreeingReports(reports, checkpoint).length, 4);
  assert.equal(
    selectAgreeingReports(reports, { version: 1, keys: checkpoint.keys.with(0, randomBytes(32)) }).length,
    3,
  );
});
