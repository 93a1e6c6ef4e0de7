// Calls the admin API. The orchestrator that served the page forwards calls to other regions.

import { getElement } from "./dom.js";

const TOKEN_KEY = "tenantshift-token";
const REQUEST_TIMEOUT_MS = 30_000;
let localRegion = null;

/** Takes the token from the URL that `tenantshift dashboard` prints, or from the sign-in form. */
export function initializeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname);
  }
  getElement("sign-in").addEventListener("submit", () => {
    sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  });
}

function waitForSignIn(errorText) {
  const dialog = getElement("sign-in");
  getElement("sign-in-error").textContent = errorText;
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
}

export async function listRegions() {
  if (!sessionStorage.getItem(TOKEN_KEY)) await waitForSignIn("");
  const directory = await callApi(localRegion, "regions");
  localRegion = directory.region;
  return [...new Set([...Object.keys(directory.urls), localRegion])];
}

export async function callApi(region, path, method = "GET", body = undefined) {
  const prefix = region === localRegion ? "" : `regions/${region}/`;
  const response = await fetch(`${prefix}v1/${path}`, {
    method,
    body: JSON.stringify(body),
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      "Content-Type": "application/json",
      "Tenantshift-Actor": "dashboard",
    },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401 && region === localRegion) {
    await waitForSignIn("The token was not accepted.");
    return callApi(region, path, method, body);
  }
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.message);
  return reply;
}
