// Calls the admin API. The orchestrator that served the page forwards calls to other regions.

import { getElement } from "./dom.js";

const TOKEN_KEY = "tenantshift-token";
const TOKEN_PATTERN = /^[!-~]+$/;
const READ_TIMEOUT_MS = 5000;
const CHANGE_TIMEOUT_MS = 30_000;

/** By region: the ETag of the answered request that started last, which a change sends as If-Match. */
const revisions = new Map();
let requestCount = 0;

export const session = { localRegion: null, localUrls: [], stoppedUrls: [], isReadOnly: false };

/** The orchestrator that served the page did not answer, so nothing is known about any region. */
export class ConnectionError extends Error {}

/** Replaces the tab's token, and reloads so that nothing of the previous one remains. A link's panel stays. */
function replaceToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  if (token && location.hash.startsWith("#action=")) location.reload();
  else location.replace(location.pathname);
}

/** Takes the token from the URL that `tenantshift dashboard` prints, or from the sign-in form. */
export function initializeToken() {
  const readUrlToken = () => new URLSearchParams(location.hash.slice(1)).get("token");
  if (readUrlToken() !== null) {
    sessionStorage.setItem(TOKEN_KEY, readUrlToken());
    history.replaceState(null, "", location.pathname);
  }
  addEventListener("hashchange", () => readUrlToken() !== null && replaceToken(readUrlToken()));
  getElement("sign-in").addEventListener("submit", () => replaceToken(getElement("token").value.trim()));
  getElement("sign-out").addEventListener("click", () => replaceToken(""));
}

/** Never resolves, because signing in reloads the page. */
function showSignIn(token) {
  getElement("sign-in-error").textContent = token ? "The token was not accepted." : "";
  getElement("sign-in").showModal();
  return new Promise(() => {});
}

export async function listRegions() {
  const directory = await callApi(session.localRegion, "regions");
  session.localRegion = directory.region;
  session.localUrls = directory.urls[directory.region] ?? [];
  return [...new Set([...Object.keys(directory.urls), directory.region])];
}

export async function refreshStoppedUrls() {
  session.stoppedUrls = await callApi(session.localRegion, "../stopped-orchestrators");
}

function recordRevision(region, response, requestNumber) {
  const etag = response.headers.get("ETag");
  if (etag && requestNumber > (revisions.get(region)?.requestNumber ?? 0)) revisions.set(region, { etag, requestNumber });
}

export async function callApi(region, path, method = "GET", body = undefined) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!TOKEN_PATTERN.test(token)) return showSignIn(token);
  const isLocal = region === session.localRegion;
  const timeoutMs = method === "GET" ? READ_TIMEOUT_MS : CHANGE_TIMEOUT_MS;
  const requestNumber = ++requestCount;
  let response, reply;
  try {
    response = await fetch(`${isLocal ? "" : `regions/${region}/`}v1/${path}`, {
      method,
      cache: "no-store", // The cache would make equal requests wait for each other.
      body: JSON.stringify(body),
      headers: {
        Authorization: `Bearer ${token}`,
        "Content-Type": "application/json",
        "Tenantshift-Actor": "dashboard",
        ...(method !== "GET" && revisions.has(region) && { "If-Match": revisions.get(region).etag }),
      },
      signal: AbortSignal.timeout(timeoutMs),
    });
    recordRevision(region, response, requestNumber);
    reply = await response.json();
  } catch {
    const outcome = method === "GET" ? "" : ", so the request's outcome is unknown";
    if (isLocal) throw new ConnectionError(`The orchestrator at ${location.host} does not answer${outcome}.`);
    throw new Error(`no answer came within ${timeoutMs / 1000} s${outcome}`);
  }
  if (response.status === 401 && isLocal) return showSignIn(token);
  if (!response.ok) throw new Error(reply.message);
  const access = response.headers.get("Tenantshift-Access");
  if (isLocal && access) session.isReadOnly = access === "read-only";
  return reply;
}
