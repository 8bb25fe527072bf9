const getElement = (id) => document.getElementById(id);
const encodeText = (text) => new TextEncoder().encode(text);
const encodeBase64 = (buffer) => btoa(String.fromCharCode(...new Uint8Array(buffer)));
const decodeBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));

function createPasskey() {
  const name = getElement("user").value;
  return navigator.credentials.create({
    publicKey: {
      rp: { id: "localhost", name: "Passkey wallet" },
      user: { id: crypto.getRandomValues(new Uint8Array(16)), name, displayName: name },
      challenge: crypto.getRandomValues(new Uint8Array(32)),
      pubKeyCredParams: [{ type: "public-key", alg: -7 }],
      authenticatorSelection: { residentKey: "required", userVerification: "required" },
    },
  });
}

// Without allowCredentials, the user selects the passkey.
async function signWithPasskey(statement, allowCredentials = []) {
  const challenge = await crypto.subtle.digest("SHA-256", encodeText(statement));
  const credential = await navigator.credentials.get({
    publicKey: { challenge, rpId: "localhost", userVerification: "required", allowCredentials },
  });
  return JSON.stringify(credential.toJSON().response);
}

async function importRecoveryCode() {
  try {
    return await crypto.subtle.importKey("pkcs8", decodeBase64(getElement("code").value), "Ed25519", false, ["sign"]);
  } catch {
    throw new Error("the recovery code is invalid, expected the 64 characters that Create showed");
  }
}

// Sends an operation, signs each statement that the backend asks for, and returns the result.
async function callBackend(operation, fields, signers) {
  const body = JSON.stringify({ user: getElement("user").value, ...fields });
  const response = await fetch(`/wallet/${operation}`, { method: "POST", body });
  let text = "";
  for await (const chunk of response.body.pipeThrough(new TextDecoderStream())) {
    if (!(text += chunk).endsWith("\n")) continue;
    const line = JSON.parse(text);
    text = "";
    if (line.error) throw new Error(line.error);
    if (!line.statement) return line;
    // A real wallet checks the statement's operation, key_id, owner and message_sha256 here.
    await fetch(`/signature/${line.id}`, { method: "POST", body: await signers[line.signer](line.statement) });
  }
  throw new Error("the backend ended its response without a result");
}

async function prepareCreation() {
  const existing = await callBackend("show").catch((error) => {
    if (!error.message.startsWith("key_not_found")) throw error;
  });
  if (existing) throw new Error(`this user already has the wallet ${existing.address}`);
  const passkey = await createPasskey();
  const { publicKey, privateKey } = await crypto.subtle.generateKey("Ed25519", true, ["sign", "verify"]);
  return {
    newPasskey: encodeBase64(passkey.response.getPublicKey()),
    recoveryKey: encodeBase64(await crypto.subtle.exportKey("raw", publicKey)),
    code: encodeBase64(await crypto.subtle.exportKey("pkcs8", privateKey)),
  };
}

// An operation checks its input before createPasskey, because the device keeps offering a passkey that the backend refused.
const operations = {
  // A creation may succeed although its response is lost. The page therefore shows and stores
  // the recovery code first, and repeats the same creation until it has a response.
  async create() {
    const storageKey = `creation:${getElement("user").value}`;
    if (!localStorage.getItem(storageKey)) localStorage.setItem(storageKey, JSON.stringify(await prepareCreation()));
    const { code, ...fields } = JSON.parse(localStorage.getItem(storageKey));
    getElement("code").value = code;
    const wallet = await callBackend("create", fields);
    localStorage.removeItem(storageKey);
    return wallet;
  },
  show: () => callBackend("show"),
  sign: () => callBackend("sign", { message: getElement("message").value }, { passkey: signWithPasskey }),
  async recover() {
    const recoveryKey = await importRecoveryCode();
    await callBackend("show");
    const passkey = await createPasskey();
    return callBackend("recover", { newPasskey: encodeBase64(passkey.response.getPublicKey()) }, {
      recoveryCode: (statement) => crypto.subtle.sign("Ed25519", recoveryKey, encodeText(statement)),
      newPasskey: (statement) => signWithPasskey(statement, [{ type: "public-key", id: passkey.rawId }]),
    });
  },
  cancel: () => callBackend("cancel", {}, { passkey: signWithPasskey }),
};

for (const [name, runOperation] of Object.entries(operations)) {
  getElement(name).onclick = async () => {
    getElement("result").textContent = "";
    const result = await runOperation().catch((error) => ({ error: error.message }));
    getElement("result").textContent = JSON.stringify(result, null, 2);
  };
}
