// Calls the admin API. The orchestrator that served the page forwards calls to other regions.

import { getElement } from "./dom.js";

const TOKEN_KEY = "tenantshift-token";
const TOKEN_PATTERN = /^[!-~]+$/;
const READ_TIMEOUT_MS = 5000;
const CHANGE_TIMEOUT_MS = 30_000;
const TIME_HEADER = "Tenantshift-Time";
const CLOCK_SAMPLE_COUNT = 16;

/** By region: recent samples of its Unix time minus this page's monotonic time, in seconds. */
const clockOffsets = new Map();

export const session = { localRegion: null, localUrls: [], isReadOnly: false };

/** The orchestrator that served the page did not answer, so nothing is known about any region. */
export class ConnectionError extends Error {}

/** Replaces the tab's token, and reloads so that nothing of the previous one remains. */
function replaceToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  location.replace(location.pathname);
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

/** Dates a request by the region's clock, so that the region can refuse it if it arrives late. */
function buildTimeHeader(region) {
  if (!clockOffsets.has(region)) return {};
  const offset = Math.max(...clockOffsets.get(region)); // The fastest response has the least error.
  return { [TIME_HEADER]: (performance.now() / 1000 + offset).toFixed(3) };
}

function recordClockOffset(region, response) {
  if (!response.headers.has(TIME_HEADER)) return;
  const offset = Number(response.headers.get(TIME_HEADER)) - performance.now() / 1000;
  clockOffsets.set(region, [...(clockOffsets.get(region) ?? []), offset].slice(-CLOCK_SAMPLE_COUNT));
}

export async function callApi(region, path, method = "GET", body = undefined) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!TOKEN_PATTERN.test(token)) return showSignIn(token);
  const isLocal = region === session.localRegion;
  const timeoutMs = method === "GET" ? READ_TIMEOUT_MS : CHANGE_TIMEOUT_MS;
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
        ...buildTimeHeader(region),
      },
      signal: AbortSignal.timeout(timeoutMs),
    });
    recordClockOffset(region, response);
    reply = await response.json();
  } catch {
    const outcome = method === "GET" ? "" : ", so the request's outcome is unknown";
    if (isLocal) throw new ConnectionError(`The orchestrator at ${location.host} does not answer${outcome}.`);
    throw new Error(`no answer came within ${timeoutMs / 1000} s${outcome}`);
  }
  if (response.status === 401 && isLocal) return showSignIn(token);
  if (!response.ok) throw new Error(reply.message);
  if (isLocal) session.isReadOnly = response.headers.get("Tenantshift-Access") === "read-only";
  return reply;
}
