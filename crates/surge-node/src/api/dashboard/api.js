// Requests to the node. Paths are relative, so the page also works under a proxy's prefix.

// A suspended node accepts connections and never answers.
const REQUEST_TIMEOUT_MS = 3000;

export const setToken = (token) => sessionStorage.setItem("token", token);
export const getToken = () => sessionStorage.getItem("token");

/** Returns the response. A thrown error has a `status` only if the node itself answered. */
export async function fetchPath(path) {
  const headers = getToken() ? { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(getToken()))}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? `The node has not answered within ${REQUEST_TIMEOUT_MS / 1000} s.` : "The node is unreachable.");
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({ message: `A proxy answered ${response.status} in place of the node.` }));
  throw Object.assign(new Error(body.message), { status: body.status_code });
}

export const fetchJson = async (path) => (await fetchPath(path)).json();
export const fetchText = async (path) => (await fetchPath(path)).text();
