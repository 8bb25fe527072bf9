import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { HDKey } from "@scure/bip32";
import { deriveChild, derivePublicKey } from "../src/derivation.js";
import { WalletOriginSchema } from "../src/generated/dilmun/v1/keys_pb.js";

test("a path below depth 255 is an invalid argument", () => {
  const master = HDKey.fromMasterSeed(new Uint8Array(32).fill(1));
  const root = {
    scheme: "ecdsa-secp256k1",
    compressedPublicKey: master.publicKey!,
    chainCode: master.chainCode!,
    origin: create(WalletOriginSchema, { depth: 254, parentFingerprint: 1, childIndex: 1 }),
  } as const;
  assert.equal(deriveChild(root, [0]).depth, 255);
  assert.throws(() => derivePublicKey(root, { path: [0, 0] }), { code: "invalid_argument", message: /depth 256/ });
});
