const getElement = (id) => document.getElementById(id);
const encodeText = (text) => new TextEncoder().encode(text);
const hashText = (text) => crypto.subtle.digest("SHA-256", encodeText(text));
const encodeBase64 = (buffer) => btoa(String.fromCharCode(...new Uint8Array(buffer)));
const encodeBase64URL = (buffer) => encodeBase64(buffer).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const decodeBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
// The name may change during an operation, and the page must not show one user's result under another's name.
const isSelected = (user) => user === getElement("user").value;

// localStorage has these items:
//   user                the content of that field
//   credential:KEY      the credential ID of the passkey with this public key
//   creation:USER       a creation that may have reached the backend, or its userHandle and recoveryKey without a passkey
//   recovery:USER       the public key of the last passkey that this browser created for a recovery
//   code:USER           a recovery code that the user has not yet written down

// The new passkey replaces one with the same userHandle, so a repeated operation leaves no second one.
async function createPasskey(user = getElement("user").value, userHandle = crypto.randomUUID()) {
  // The device lists passkeys by name, and may hold several of one user after a recovery.
  const name = `${user} (${new Date().toLocaleString()})`;
  const passkey = await navigator.credentials.create({
    publicKey: {
      rp: { id: "localhost", name: "Passkey wallet" },
      user: { id: await hashText(userHandle), name, displayName: name },
      challenge: crypto.getRandomValues(new Uint8Array(32)),
      pubKeyCredParams: [{ type: "public-key", alg: -7 }],
      authenticatorSelection: { residentKey: "required", userVerification: "required" },
    },
  });
  localStorage.setItem(`credential:${getPublicKey(passkey)}`, encodeBase64(passkey.rawId));
  return passkey;
}

const getPublicKey = (passkey) => encodeBase64(passkey.response.getPublicKey());

// The user selects the passkey if another browser created it. A real backend stores the credential IDs.
async function signWithPasskey(statement, publicKey) {
  const id = localStorage.getItem(`credential:${publicKey}`);
  const allowCredentials = id ? [{ type: "public-key", id: decodeBase64(id) }] : [];
  const { response } = await navigator.credentials.get({
    publicKey: { challenge: await hashText(statement), rpId: "localhost", userVerification: "required", allowCredentials },
  });
  // The credentials of some password managers have no working toJSON.
  const fields = ["authenticatorData", "clientDataJSON", "signature"];
  return JSON.stringify(Object.fromEntries(fields.map((field) => [field, encodeBase64URL(response[field])])));
}

async function importRecoveryCode(code) {
  try {
    const privateKey = await crypto.subtle.importKey("pkcs8", decodeBase64(code), "Ed25519", true, ["sign"]);
    return { privateKey, publicKey: (await crypto.subtle.exportKey("jwk", privateKey)).x };
  } catch {
    throw new Error("the recovery code is invalid, expected the 64 characters that Create showed");
  }
}

const buildSigners = (recoveryPrivateKey, newPasskey) => ({
  recoveryCode: (statement) => crypto.subtle.sign("Ed25519", recoveryPrivateKey, encodeText(statement)),
  newPasskey: (statement) => signWithPasskey(statement, newPasskey),
});

// Only the owner can stop a thief of the recovery code. A real backend also notifies the owner, who may not open the page in time.
function showPendingRecovery(user, { recoverAt, newPasskey }) {
  if (!isSelected(user)) return;
  const isForeign = recoverAt && newPasskey !== localStorage.getItem(`recovery:${user}`);
  getElement("warning").textContent = isForeign
    ? `Another passkey takes over this wallet at ${new Date(recoverAt).toLocaleString()}. If you did not start this recovery, press "Cancel the recovery".`
    : "";
}

// Sends an operation, signs each statement that the backend asks for, and returns the result.
async function callBackend(user, operation, fields, signers) {
  const response = await fetch(`/wallet/${operation}`, { method: "POST", body: JSON.stringify({ user, ...fields }) });
  let text = "";
  for await (const chunk of response.body.pipeThrough(new TextDecoderStream())) {
    if (!(text += chunk).endsWith("\n")) continue;
    const line = JSON.parse(text);
    text = "";
    if (line.error) throw new Error(line.error);
    if (line.keyId) showPendingRecovery(user, line);
    if (!line.statement) return line;
    // A real wallet checks the statement's operation, key_id, owner and message_sha256 here.
    await fetch(`/signature/${line.id}`, { method: "POST", body: await signers[line.signer](line.statement) });
  }
  throw new Error("the backend ended its response without a result");
}

function callAsOwner({ passkey }, user, operation, fields) {
  return callBackend(user, operation, fields, { passkey: (statement) => signWithPasskey(statement, passkey) });
}

function findWallet(user) {
  return callBackend(user, "show").catch((error) => {
    if (!error.message.startsWith("key_not_found")) throw error;
  });
}

// What the user has typed into the field of the code. It outlasts a correction of the name.
let typedCode = "";

function showStoredCode() {
  const storedCode = localStorage.getItem(`code:${getElement("user").value}`);
  getElement("code").value = storedCode ?? typedCode;
  // A stray key press must not change the code that the user is writing down.
  getElement("code").readOnly = storedCode !== null;
}

// The user may have deleted a passkey since this page created it. A browser reports that like a dismissed prompt.
async function checkStoredPasskey(publicKey, forgetPasskey) {
  await signWithPasskey(crypto.randomUUID(), publicKey).catch(() => {
    forgetPasskey();
    throw new Error("the passkey of the earlier attempt did not sign; press the button again to create another");
  });
}

async function createRecoveryKey(user) {
  const { publicKey, privateKey } = await crypto.subtle.generateKey("Ed25519", true, ["sign", "verify"]);
  localStorage.setItem(`code:${user}`, encodeBase64(await crypto.subtle.exportKey("pkcs8", privateKey)));
  return encodeBase64(await crypto.subtle.exportKey("raw", publicKey));
}

const storeCreation = (user, creation) => localStorage.setItem(`creation:${user}`, JSON.stringify(creation));

// A creation may succeed although its response is lost. The page therefore stores and shows
// the recovery code first, and keeps that code until the user has a wallet.
async function prepareCreation(user, { userHandle = crypto.randomUUID(), newPasskey, recoveryKey }) {
  if (newPasskey) {
    await checkStoredPasskey(newPasskey, () => storeCreation(user, { recoveryKey }));
    return { newPasskey, recoveryKey };
  }
  storeCreation(user, { userHandle, recoveryKey });
  newPasskey = getPublicKey(await createPasskey(user, userHandle));
  const creation = { newPasskey, recoveryKey: recoveryKey ?? (await createRecoveryKey(user)) };
  storeCreation(user, creation);
  showStoredCode();
  return creation;
}

// An operation checks its input before createPasskey, because the device keeps offering a passkey that the backend refused.
const operations = {
  async create(user) {
    let creation = JSON.parse(localStorage.getItem(`creation:${user}`)) ?? {};
    let wallet = await findWallet(user);
    if (!wallet) {
      creation = await prepareCreation(user, creation);
      const { privateKey } = await importRecoveryCode(localStorage.getItem(`code:${user}`));
      wallet = await callBackend(user, "create", creation, buildSigners(privateKey, creation.newPasskey)).catch((error) => {
        if (!error.message.startsWith("conflict")) throw error;
        return callBackend(user, "show");
      });
    }
    localStorage.removeItem(`creation:${user}`);
    const isOwnWallet = wallet.recoveryKey === creation.recoveryKey;
    if (creation.recoveryKey && !isOwnWallet) localStorage.removeItem(`code:${user}`);
    showStoredCode();
    // A repeated click finds the wallet that the first one created.
    const isRepetition = !creation.recoveryKey && localStorage.getItem(`credential:${wallet.passkey}`);
    if (!isOwnWallet && !isRepetition) throw new Error(`this user already has the wallet ${wallet.address}`);
    return wallet;
  },
  confirm(user) {
    if (localStorage.getItem(`creation:${user}`)) throw new Error("the creation is unfinished; press Create again");
    localStorage.removeItem(`code:${user}`);
    typedCode = "";
    showStoredCode();
    const otherUsers = Object.keys(localStorage).filter((item) => item.startsWith("code:")).map((item) => item.slice("code:".length));
    const remainder = otherUsers.length > 0 ? `, but still has one for ${otherUsers.sort().join(", ")}` : "";
    return { status: `this browser has no recovery code for ${user}${remainder}` };
  },
  show: (user) => callBackend(user, "show"),
  async sign(user) {
    const message = getElement("message").value;
    return callAsOwner(await callBackend(user, "show"), user, "sign", { message });
  },
  async recover(user) {
    const { privateKey, publicKey } = await importRecoveryCode(getElement("code").value);
    const wallet = await callBackend(user, "show");
    if (publicKey !== encodeBase64URL(decodeBase64(wallet.recoveryKey))) throw new Error("the recovery code is invalid for this wallet; check it for typing errors");
    if (wallet.newPasskey === localStorage.getItem(`recovery:${user}`)) {
      await checkStoredPasskey(wallet.newPasskey, () => localStorage.removeItem(`recovery:${user}`));
      return wallet;
    }
    localStorage.removeItem(`recovery:${user}`);
    // The handle changes with the owner and with a pending recovery, so the new passkey replaces neither's.
    const newPasskey = getPublicKey(await createPasskey(user, `${wallet.keyId} ${wallet.passkey} ${wallet.newPasskey}`));
    localStorage.setItem(`recovery:${user}`, newPasskey);
    return callBackend(user, "recover", { newPasskey }, buildSigners(privateKey, newPasskey));
  },
  async cancel(user) {
    const wallet = await callBackend(user, "show");
    // A repeated click finds no pending recovery.
    return wallet.recoverAt ? callAsOwner(wallet, user, "cancel") : wallet;
  },
};

for (const [name, runOperation] of Object.entries(operations)) {
  // All tabs share the lock. A click during another operation has no effect.
  getElement(name).onclick = () => navigator.locks.request("wallet", { ifAvailable: true }, async (lock) => {
    if (!lock) return;
    getElement("result").textContent = "";
    const user = getElement("user").value;
    const showResult = (result) => (getElement("result").textContent = isSelected(user) ? JSON.stringify(result, null, 2) : "");
    try {
      showResult(await runOperation(user));
    } catch (error) {
      showResult({ error: error.message });
    }
  });
}

getElement("user").value = localStorage.getItem("user") ?? getElement("user").value;
getElement("user").oninput = () => {
  localStorage.setItem("user", getElement("user").value);
  getElement("warning").textContent = getElement("result").textContent = "";
  showStoredCode();
};
getElement("code").oninput = () => (typedCode = getElement("code").value);
showStoredCode();
// This shows a pending recovery. The user's next operation reports any error.
findWallet(getElement("user").value).catch(() => {});
