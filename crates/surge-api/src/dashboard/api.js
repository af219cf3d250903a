// Requests to the node. Paths are relative, so the page also works under a proxy's prefix.

// A suspended node accepts connections and never answers.
const REQUEST_TIMEOUT_MS = 3000;
// A few retries let the requests of one refresh pass a low rate limit one after another.
const MAX_RETRY_COUNT = 2;

export const setToken = (token) => sessionStorage.setItem("token", token.trim());
export const getToken = () => sessionStorage.getItem("token");

/** Returns the response. A thrown error has a `status` only if the node itself answered. */
export async function fetchPath(path, retryCount = 0) {
  const headers = getToken() ? { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(getToken()))}` } : {};
  // A token in the page's URL would override the typed one.
  const url = new URL(path, getToken() ? location.origin + location.pathname.replace(/\/token\/[^/]+\/[^/]*$/, "/") : location);
  const response = await fetch(url, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? `The node has not answered within ${REQUEST_TIMEOUT_MS / 1000} s.` : "The node is unreachable.");
  });
  if (response.ok) return response;
  if (response.status === 429 && response.headers.get("retry-after") === "1" && retryCount < MAX_RETRY_COUNT) {
    await new Promise((resolve) => setTimeout(resolve, 1000 + 200 * Math.random()));
    return fetchPath(path, retryCount + 1);
  }
  const body = await response.json().catch(() => ({ message: `A proxy answered ${response.status} in place of the node.` }));
  throw Object.assign(new Error(body.message), { status: body.status_code, isOrderUnknown: response.headers.has("surge-unknown-order") });
}

/** Whether `error` says nothing about the requested object. */
export const isTransient = (error) => ![400, 404, 410].includes(error.status);

export const fetchJson = async (path) => (await fetchPath(path)).json();
export const fetchText = async (path) => (await fetchPath(path)).text();
