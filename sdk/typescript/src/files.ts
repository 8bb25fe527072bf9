/** Reads text, keys and certificates in the forms that editors and OpenSSL write. @module */
import { type KeyObject, X509Certificate, createPrivateKey } from "node:crypto";
import { createReadStream } from "node:fs";
import { buffer } from "node:stream/consumers";

/** The first byte of a key or a certificate in DER: the tag of a SEQUENCE. */
const DER_SEQUENCE_TAG = 0x30;
const PEM_BLOCK_PATTERN = /-----BEGIN ([A-Z0-9 ]{1,40})-----((?:[^-]|-(?!----))*)-----END \1-----/g;

/** Reads at most maxSize + 1 bytes, also of a pipe or a device. */
export async function readBoundedFile(path: string, maxSize: number): Promise<Buffer> {
  const data = await buffer(createReadStream(path, { end: maxSize }));
  if (data.length > maxSize) throw new Error(`${path} is larger than the limit of ${maxSize} bytes`);
  return data;
}

/** Decodes UTF-8, or the encoding that a byte order mark names, and drops the mark. */
export function decodeText(data: Uint8Array): string {
  const mark = (data[0]! << 8) | data[1]!;
  return new TextDecoder(mark === 0xfffe ? "utf-16le" : mark === 0xfeff ? "utf-16be" : "utf-8").decode(data);
}

/** Returns the PEM blocks of a file, without the text around them. A file in DER is one block with derLabel. */
function decodeBlocks(data: Uint8Array, derLabel: string): { label: string; der: Buffer }[] {
  const blocks = [...decodeText(data).matchAll(PEM_BLOCK_PATTERN)].map(([, label, body]) => ({
    label: label!,
    der: Buffer.from(body!, "base64"),
  }));
  return blocks.length === 0 && data[0] === DER_SEQUENCE_TAG ? [{ label: derLabel, der: Buffer.from(data) }] : blocks;
}

function describeBlocks(blocks: { label: string }[]): string {
  return blocks.length > 0 ? `it holds the PEM block ${blocks[0]!.label}` : "it is neither PEM nor DER";
}

/** Returns every certificate of a file in canonical PEM. TLS would ignore an invalid one without an error. */
export function decodeCertificates(data: Uint8Array): string {
  const blocks = decodeBlocks(data, "CERTIFICATE");
  const certificates = blocks.filter(({ label }) => label.endsWith("CERTIFICATE"));
  if (certificates.length === 0) throw new Error(`${describeBlocks(blocks)}, expected a CERTIFICATE`);
  return certificates.map(({ der }) => new X509Certificate(der).toString()).join("");
}

/** Decodes an unencrypted private key in PKCS #8. */
export function decodePrivateKey(data: Uint8Array): KeyObject {
  const blocks = decodeBlocks(data, "PRIVATE KEY");
  try {
    const block = blocks.find(({ label }) => label === "PRIVATE KEY");
    if (block) return createPrivateKey({ key: block.der, format: "der", type: "pkcs8" });
    throw new Error(`${describeBlocks(blocks)}, expected an unencrypted PRIVATE KEY, as \`openssl pkey\` writes it`);
  } finally {
    for (const { der } of blocks) der.fill(0);
  }
}
