/** Prints the failures and the time of 220 ECDSA inputs from a new client, as a batch and as concurrent calls. @module */
import { randomBytes } from "node:crypto";
import { DilmunClient } from "../src/index.js";

const INPUT_COUNT = 220;

for (const mode of ["signBatch", "sign"]) {
  const client = await DilmunClient.open(process.env.DILMUN_PROFILE ?? "");
  const key = await client.createKey("ecdsa-secp256k1");
  const inputs = Array.from({ length: INPUT_COUNT }, () => ({ keyId: key.id, message: randomBytes(32) }));
  const startMs = performance.now();
  const results = await (mode === "signBatch"
    ? client.signBatch(inputs)
    : Promise.allSettled(inputs.map(({ keyId, message }) => client.sign(keyId, message))));
  const failedCount = results.filter(({ status }) => status === "rejected").length;
  console.log(`${mode}: ${failedCount} failed, ${Math.round(performance.now() - startMs)} ms`);
  client.close();
}
