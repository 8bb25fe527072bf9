import assert from "node:assert/strict";
import { readFile, truncate, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { test } from "node:test";
import { DilmunClient } from "../src/index.js";
import { assertRefusal, runProgram, startCluster } from "./cluster.js";

const FILE_FIELDS = ["ca_certificate_file", "credential_key_file", "topology_file"];

const cluster = await startCluster();
const { id } = await (await cluster.openClient()).createKey("ed25519");
const original = JSON.parse(await readFile(cluster.profilePath, "utf8"));
for (const field of FILE_FIELDS) original[field] = resolve(dirname(cluster.profilePath), original[field]);

let fileCount = 0;
async function writeTemporaryFile(content: string | Uint8Array): Promise<string> {
  const path = join(cluster.root, `file-${fileCount++}`);
  await writeFile(path, content);
  return path;
}

function writeProfile(field: string, path: string): Promise<string> {
  return writeTemporaryFile(JSON.stringify({ ...original, [field]: path }));
}

async function convertWithOpenSsl(field: string, command: string): Promise<string> {
  const path = await writeTemporaryFile("");
  await runProgram("openssl", [...command.split(" "), "-in", original[field], "-out", path]);
  return writeProfile(field, path);
}

async function assertProfileSigns(path: string): Promise<void> {
  assert.equal((await (await cluster.openClient({}, path)).sign(id, Buffer.from("hello"))).bytes.length, 64);
}

const ENCODERS: Record<string, (text: string) => string | Uint8Array> = {
  "UTF-8 with a byte order mark": (text) => `\ufeff${text}`,
  "UTF-16LE with CRLF": (text) => Buffer.from(`\ufeff${text.replaceAll("\n", "\r\n")}`, "utf16le"),
  "UTF-16BE": (text) => Buffer.from(`\ufeff${text}`, "utf16le").swap16(),
  "indented lines": (text) => text.replace(/^/gm, "  ").trimEnd(),
};

for (const [name, encodeText] of Object.entries(ENCODERS)) {
  test(`a profile and its files are read in ${name}`, async () => {
    const profile = { ...original };
    for (const field of FILE_FIELDS) {
      profile[field] = await writeTemporaryFile(encodeText(await readFile(original[field], "utf8")));
    }
    await assertProfileSigns(await writeTemporaryFile(encodeText(JSON.stringify(profile, null, 2))));
  });
}

test("keys and certificates are read in the forms that OpenSSL writes", async () => {
  for (const command of ["pkey -text", "pkey -outform DER"]) {
    await assertProfileSigns(await convertWithOpenSsl("credential_key_file", command));
  }
  for (const command of ["x509 -text", "x509 -outform DER", "x509 -trustout -addtrust serverAuth"]) {
    await assertProfileSigns(await convertWithOpenSsl("ca_certificate_file", command));
  }
});

test("the error for a file of another kind names that kind, and quotes no secret", async () => {
  const keyBody = (await readFile(original.credential_key_file, "utf8")).split("\n")[1]!;
  const cases: [path: string, message: RegExp][] = [
    [await convertWithOpenSsl("credential_key_file", "pkey -aes256 -passout pass:test"), /ENCRYPTED PRIVATE KEY/],
    [await convertWithOpenSsl("credential_key_file", "pkey -pubout"), /credential_key_file.*PUBLIC KEY/],
    [await writeProfile("ca_certificate_file", original.credential_key_file), /PRIVATE KEY, expected a CERTIFICATE/],
    [await writeTemporaryFile(keyBody), /: it is not JSON( at position \d+)?$/],
    [await writeTemporaryFile("null"), /expected an object/],
  ];
  for (const [path, message] of cases) await assertRefusal(DilmunClient.open(path), "invalid_argument", message);
});

test("a file of 8 GB and an endless device are refused for their size", async () => {
  const sparsePath = await writeTemporaryFile("");
  await truncate(sparsePath, 8e9);
  for (const path of [sparsePath, "/dev/zero"]) {
    for (const profile of [path, ...(await Promise.all(FILE_FIELDS.map((field) => writeProfile(field, path))))]) {
      await assertRefusal(DilmunClient.open(profile), "invalid_argument", /larger than the limit/);
    }
  }
});
