/**
 * A wallet backend for `dilmun bench --agent SOCKET --interface http1`, which supplies the load and verifies the signatures.
 * It signs through this SDK, as the passkey owners in bench's key file. Usage: backend.js SOCKET KEY_FILE, with DILMUN_PROFILE set.
 *
 * @module
 */
import { createECDH, createHash, createPrivateKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { DilmunClient, type OwnerSigner } from "../src/index.js";

const RELYING_PARTY_ID = "example.com";
const ORIGIN = "https://wallet.example.com";
const PRESENT_AND_VERIFIED = 0x05;

const computeSha256 = (data: string | Uint8Array) => createHash("sha256").update(data).digest();

/** Follows wallet.deriveOwner in internal/operator/loadgen. */
function derivePasskeySigner(seed: string): OwnerSigner {
  const scalar = computeSha256(`bench-${BigInt(seed).toString(16).padStart(16, "0")}`);
  scalar[0] = (scalar[0]! >> 2) | 0x40;
  const exchange = createECDH("prime256v1");
  exchange.setPrivateKey(scalar);
  const point = exchange.getPublicKey();
  const [d, x, y] = [scalar, point.subarray(1, 33), point.subarray(33)].map((part) => part.toString("base64url"));
  const key = createPrivateKey({ format: "jwk", key: { kty: "EC", crv: "P-256", d: d!, x: x!, y: y! } });
  return (statement) => {
    const challenge = computeSha256(statement).toString("base64url");
    const clientData = Buffer.from(JSON.stringify({ type: "webauthn.get", challenge, origin: ORIGIN }));
    const authenticatorData = Buffer.of(...computeSha256(RELYING_PARTY_ID), PRESENT_AND_VERIFIED, 0, 0, 0, 0);
    const signature = sign("sha256", Buffer.concat([authenticatorData, computeSha256(clientData)]), key);
    return Buffer.from(
      JSON.stringify({
        clientDataJSON: clientData.toString("base64url"),
        authenticatorData: authenticatorData.toString("base64url"),
        signature: signature.toString("base64url"),
      }),
    );
  };
}

const [socketPath, keyFile] = process.argv.slice(2);
const keyLines = readFileSync(keyFile!, "utf8").trim().split("\n");
const seeds = new Map<string, string>(
  keyLines.map((line) => JSON.parse(line)).map((key) => [key.key_id, key.bench_seed]),
);
const client = await DilmunClient.open(process.env.DILMUN_PROFILE!);

createServer(async (request, response) => {
  let reply: object;
  try {
    const { keyId, message } = (await json(request)) as { keyId: string; message: string };
    const ownerSigner = derivePasskeySigner(seeds.get(keyId)!);
    const { bytes, recoveryId, epoch, signers } = await client.sign(keyId, Buffer.from(message, "base64"), {
      ownerSigner,
    });
    reply = { signature: Buffer.from(bytes).toString("base64"), recoveryId, epoch, signers };
  } catch (error) {
    response.statusCode = 503;
    reply = { code: "unavailable", message: String(error) };
  }
  response.setHeader("Content-Type", "application/json").end(JSON.stringify(reply));
}).listen(socketPath);
