// Changes <main> in place to the server's latest rendering, which keeps focus, selection and scroll position.
const intervalMs = Number(document.currentScript.dataset.intervalMs);
const fetchTimeoutMs = 10_000;

// patchNode makes current equal to latest, and modifies only what differs.
function patchNode(current, latest) {
  if (current.nodeValue !== latest.nodeValue) current.nodeValue = latest.nodeValue;
  if (current.nodeType !== Node.ELEMENT_NODE || current.isEqualNode(latest)) return;
  for (const name of current.getAttributeNames()) {
    if (!latest.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of latest.attributes) current.setAttribute(name, value);

  // Children correspond by ID, and those without one by tag name and order.
  const getKey = (node) => node.id || node.nodeName;
  const candidates = Map.groupBy(current.childNodes, getKey);
  const pairs = [...latest.childNodes].map((child) => [candidates.get(getKey(child))?.shift(), child]);
  for (const unused of [...candidates.values()].flat()) unused.remove();
  // Moving a node clears its focus and selection, so a selected one stays, and the others move around it.
  let previous = null;
  for (const [match, child] of pairs) {
    const node = match ?? child;
    if (match) patchNode(match, child);
    const next = previous ? previous.nextSibling : current.firstChild;
    if (node !== next && !(match && getSelection().containsNode(match, true))) current.insertBefore(node, next);
    previous = node;
  }
}

async function updatePage() {
  const disconnected = document.getElementById("disconnected");
  try {
    const response = await fetch(location.pathname, { signal: AbortSignal.timeout(fetchTimeoutMs) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}, expected 200`);
    const latest = new DOMParser().parseFromString(await response.text(), "text/html");
    patchNode(document.querySelector("main"), latest.querySelector("main"));
    disconnected.hidden = true;
  } catch {
    disconnected.hidden = false;
  }
  setTimeout(updatePage, intervalMs);
}

setTimeout(updatePage, intervalMs);
