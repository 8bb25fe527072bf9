import type { KeyObject } from "node:crypto";
import { dirname, resolve } from "node:path";
import { types } from "node:util";
import { hex } from "@scure/base";
import { checkType, describeName, readArray, readBytes, readObject, readOptions, readString } from "./arguments.js";
import { DilmunError, checkArgument, checkRange, describeValue, getErrorMessage } from "./errors.js";
import { decodeCertificates, decodePrivateKey, decodeText, readBoundedFile } from "./files.js";

const PROFILE_FORMAT = 1;
/** Bounds a profile, a key file and a certificate file. */
const MAX_FILE_SIZE = 1 << 20;
const MAX_TOPOLOGY_SIZE = 8 << 20;

/** The API address of one node. */
export interface Seed {
  node: number;
  /** host:port. */
  address: string;
}

/**
 * Tells a client how to find a cluster, what to trust and who it is. It needs
 * topologyDocument, seeds or both. Build one directly to use a secret manager instead of files.
 */
export interface Profile {
  /** The cluster's CA certificate in PEM. */
  caCertificate: string;
  /** The Ed25519 key that signs the topology. */
  operatorPublicKey: Uint8Array;
  /** A signed topology of any version. The client follows newer ones in memory. */
  topologyDocument?: Uint8Array;
  /** Nodes to ask for the topology. */
  seeds?: Seed[];
  credentialId: string;
  /** The credential's Ed25519 private key. */
  credentialKey: KeyObject;
  /**
   * The namespace of each creation, import and lookup that names none. Without it,
   * that is the credential's only namespace in topologyDocument, or else "default".
   */
  namespace?: string;
}

/** Reads a JSON profile, and the files that it names relative to its directory. */
export async function loadProfile(path: string): Promise<Profile> {
  readString("the path of the profile", path);
  let step = "the file";
  try {
    const file = readObject("its content", parseJson(await readBoundedFile(path, MAX_FILE_SIZE)));
    checkArgument(
      file.format === PROFILE_FORMAT,
      `format is ${describeValue(file.format)}, expected ${PROFILE_FORMAT}`,
    );
    const getText = (name: string) => readString("its value", file[(step = name)]);
    const readNamedFile = (name: string, maxSize = MAX_FILE_SIZE) =>
      readBoundedFile(resolve(dirname(path), getText(name)), maxSize);

    const caCertificate = decodeCertificates(await readNamedFile("ca_certificate_file"));
    const credentialFile = await readNamedFile("credential_key_file");
    const credentialKey = decodePrivateKey(credentialFile);
    credentialFile.fill(0);
    return {
      caCertificate,
      credentialKey,
      credentialId: getText("credential_id"),
      operatorPublicKey: hex.decode(getText("operator_public_key")),
      topologyDocument: file.topology_file ? await readNamedFile("topology_file", MAX_TOPOLOGY_SIZE) : undefined,
      seeds: file.seeds as Seed[] | undefined,
      namespace: file.namespace === undefined ? undefined : getText("namespace"),
    };
  } catch (cause) {
    throw new DilmunError("invalid_argument", `cannot load ${step} of profile ${path}: ${getErrorMessage(cause)}`, {
      cause,
    });
  }
}

function parseJson(data: Uint8Array): Record<string, unknown> {
  try {
    return JSON.parse(decodeText(data)) as Record<string, unknown>;
  } catch (error) {
    // The parser's message quotes the input, which is a secret if the path names a key file.
    throw new Error(`it is not JSON${/ at position \d+/.exec(getErrorMessage(error))?.[0] ?? ""}`);
  }
}

/** Returns a validated copy of a profile. */
export function readProfile(profile: Profile): Profile {
  checkType(typeof profile === "object" && profile !== null, "profile", profile, "a Profile or the path of one");
  const { credentialKey } = profile;
  checkArgument(
    types.isKeyObject(credentialKey) &&
      credentialKey.type === "private" &&
      credentialKey.asymmetricKeyType === "ed25519",
    "the profile's credential key is not an Ed25519 private key",
  );
  const credentialId = readString("profile.credentialId", profile.credentialId);
  checkArgument(/^[^\r\n]+$/.test(credentialId), "profile.credentialId is empty or has a line break");
  const operatorPublicKey = readBytes("profile.operatorPublicKey", profile.operatorPublicKey);
  checkArgument(
    operatorPublicKey.length === 32,
    `the profile's operator public key has ${operatorPublicKey.length} bytes, expected 32`,
  );
  const document = readContent("profile.topologyDocument", profile.topologyDocument ?? "");
  const seeds = readArray("profile.seeds", profile.seeds ?? []).map(readSeed);
  checkArgument(document.length > 0 || seeds.length > 0, "the profile needs a topology or seeds");
  const topologyDocument = document.length > 0 ? Buffer.from(decodeText(document)) : undefined;
  const caCertificate = readCertificates(readContent("profile.caCertificate", profile.caCertificate));
  const { namespace } = readOptions({ namespace: profile.namespace }, ["namespace"]);
  return { caCertificate, credentialId, credentialKey, operatorPublicKey, topologyDocument, seeds, namespace };
}

/** Takes the content of a file as text or as bytes. */
function readContent(name: string, value: unknown): Uint8Array {
  return typeof value === "string" ? Buffer.from(value) : readBytes(name, value);
}

function readCertificates(data: Uint8Array): string {
  try {
    return decodeCertificates(data);
  } catch (cause) {
    throw new DilmunError("invalid_argument", `invalid profile.caCertificate: ${getErrorMessage(cause)}`, { cause });
  }
}

function readSeed(seed: Seed, index: number): Seed {
  const name = `profile.seeds[${index}]`;
  const { node, address } = readObject(name, seed);
  checkRange(`${name}.node`, node, 0, Number.MAX_SAFE_INTEGER);
  checkArgument(
    /^[^/@]+:\d+$/.test(readString(`${name}.address`, address)) && URL.canParse(`https://${address}`),
    `${name}.address is ${describeName(address)}, expected host:port`,
  );
  return { node, address };
}
