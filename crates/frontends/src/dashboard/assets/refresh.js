// Keeps the page current, and says so when it cannot: an old "safe" must never pass for a new one.
const INTERVAL_MS = 2000;
const TIMEOUT_MS = 8000;

async function refresh() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(response.statusText);
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  document.title = fresh.title;
  for (const list of document.querySelectorAll("details[open]")) {
    fresh.getElementById(list.id)?.setAttribute("open", "");
  }
  // Only what changed is replaced, so that a selection or a tooltip elsewhere survives.
  for (const part of fresh.querySelectorAll("[data-live]")) {
    const old = document.getElementById(part.id);
    if (old && !old.isEqualNode(part)) old.replaceWith(part);
  }
}

async function keepCurrent() {
  const answered = await refresh().then(() => true, () => false);
  document.body.classList.toggle("stale", !answered);
  setTimeout(keepCurrent, INTERVAL_MS);
}

setTimeout(keepCurrent, INTERVAL_MS);
