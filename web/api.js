// Requests to the replica that served the page.

import { showFailure } from "./problems.js";

const TIMEOUT_MS = 8000;

export const hasToken = () => sessionStorage.getItem("token") !== null;
export const setToken = (token) => (token ? sessionStorage.setItem("token", token) : sessionStorage.removeItem("token"));

// `parameters` holds [name, value] pairs.
export const urlOf = (path, parameters = []) => `${path}?${new URLSearchParams(parameters)}`;

async function request(url) {
  const response = await fetch(url, {
    headers: hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem("token")}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  throw Object.assign(new Error(error), { status: response.status });
}

export const get = async (path, parameters) => (await request(urlOf(path, parameters))).json();

// A plain link cannot carry the token.
export function downloadWithToken(link) {
  link.addEventListener("click", async (event) => {
    if (!hasToken()) return;
    event.preventDefault();
    try {
      const href = URL.createObjectURL(await (await request(link.href)).blob());
      Object.assign(document.createElement("a"), { href, download: link.download }).click();
      URL.revokeObjectURL(href);
      showFailure("The download", null);
    } catch (error) {
      showFailure("The download", error);
    }
  });
}
