// Keeps the page current, and says so when it cannot: an old "safe" must never pass for a new one.
const INTERVAL_MS = 2000;
const SILENCE_MS = 8000;

// A large page may take any time on a slow line, so long as it keeps arriving.
async function fetchPage() {
  const fetching = new AbortController();
  const abortLater = () => setTimeout(() => fetching.abort(), SILENCE_MS);
  let timer = abortLater();
  const response = await fetch(location.href, { signal: fetching.signal });
  if (!response.ok) throw new Error(response.statusText);
  const pieces = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let page = ""; ; timer = abortLater()) {
    const { done, value } = await pieces.read();
    clearTimeout(timer);
    if (done) return page;
    page += value;
  }
}

async function refresh() {
  const fresh = new DOMParser().parseFromString(await fetchPage(), "text/html");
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
  if (!answered) document.title = "Not answering · blindmesh";
  setTimeout(keepCurrent, INTERVAL_MS);
}

setTimeout(keepCurrent, INTERVAL_MS);
