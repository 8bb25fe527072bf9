// Answers each line of its input, which is an optionCall of options_test.go, with the keys or the error code of the TypeScript SDK.
import { createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { DilmunClient, createOwnerSigner, createSessionSigner } from "../../../sdk/typescript/dist/index.js";

const [profilePath, timeoutMs] = process.argv.slice(2);
const decodeBytes = (text) => (text === undefined ? undefined : Buffer.from(text, "base64"));
const encodeBytes = (bytes) => Buffer.from(bytes ?? []).toString("base64");
const encodeKey = (key) => ({ keyId: key.id, namespace: key.namespace, owner: encodeBytes(key.owner) });
const omitAbsent = (options) => Object.fromEntries(Object.entries(options).filter(([, value]) => value !== undefined));
let vault;

function loadSigner({ signerPath, certificate }) {
  const signer = signerPath && createOwnerSigner(createPrivateKey(readFileSync(signerPath)));
  return certificate === undefined ? signer : createSessionSigner(decodeBytes(certificate), signer);
}

async function runCall(call) {
  const { operation, keyId, namespace, label, requestId, group, path, taproot } = call;
  vault ??= await DilmunClient.open(profilePath, timeoutMs && { timeoutMs: Number(timeoutMs) });
  if (operation === "create") {
    const options = omitAbsent({ namespace, label, requestId, group, owner: decodeBytes(call.owner), ownerType: call.owner && "ed25519" });
    return { keys: [encodeKey(await vault.createKey("ed25519", options))] };
  } else if (operation === "find") {
    return { keys: [encodeKey(await vault.findKey("ed25519", label, { namespace }))] };
  } else if (operation === "list") {
    const keys = [];
    for await (const key of vault.listKeys({ namespace })) keys.push(encodeKey(key));
    return { keys };
  }
  const options = { requestId, path, taproot, merkleRoot: decodeBytes(call.merkleRoot), ownerSigner: loadSigner(call) };
  return { publicKey: encodeBytes((await vault.sign(keyId, new Uint8Array(32), options)).publicKey) };
}

for await (const line of createInterface(process.stdin))
  console.log(JSON.stringify(await runCall(JSON.parse(line)).catch((error) => ({ code: error.code ?? String(error) }))));
vault?.close();
