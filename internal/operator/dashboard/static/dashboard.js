// Replaces <main> with the server's latest rendering, which keeps the scroll position.
const intervalMs = Number(document.currentScript.dataset.intervalMs);
const fetchTimeoutMs = 10_000;

async function updatePage() {
  const disconnected = document.getElementById("disconnected");
  try {
    const response = await fetch(location.pathname, { signal: AbortSignal.timeout(fetchTimeoutMs) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}, expected 200`);
    const latest = new DOMParser().parseFromString(await response.text(), "text/html");
    document.querySelector("main").replaceWith(document.adoptNode(latest.querySelector("main")));
    disconnected.hidden = true;
  } catch {
    disconnected.hidden = false;
  }
  setTimeout(updatePage, intervalMs);
}

setTimeout(updatePage, intervalMs);
