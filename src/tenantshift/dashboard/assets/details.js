// The details panel. Its subject is in the URL's fragment, so Back and reloading work.

import { createNote, createNotice } from "./components.js";
import { getElement, renderInto } from "./dom.js";
import { loadMoveDetails } from "./moves.js";
import { loadOperationDetails } from "./operations.js";
import { findRegion } from "./regions.js";
import { loadServerDetails } from "./servers.js";
import { loadTenantDetails } from "./tenants.js";

export const DETAILS_LOADERS = new Map([
  ["show-server", loadServerDetails],
  ["show-tenant", loadTenantDetails],
  ["show-move", loadMoveDetails],
  ["show-operation", loadOperationDetails],
]);
const NAME_PATTERN = /^\w[\w.-]*$/;
const LOADING_DELAY_MS = 500;

let shownFragment = null;

export function showDetails(action, region, name) {
  location.hash = new URLSearchParams({ action, region, name });
}

export async function refreshDetails() {
  const dialog = getElement("details");
  const fragment = location.hash;
  const { action, region, name = "" } = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  const load = DETAILS_LOADERS.get(action);
  if (!load || !findRegion(region) || !NAME_PATTERN.test(name)) return dialog.close();
  const showLoading = () => fragment !== shownFragment && showContent(fragment, createNote(`Loading ${name}…`));
  const timer = setTimeout(showLoading, LOADING_DELAY_MS);
  const content = await load(region, name).catch((error) => createNotice("bad", error.message));
  clearTimeout(timer);
  showContent(fragment, content);
}

function showContent(fragment, content) {
  const dialog = getElement("details");
  if (fragment !== location.hash) return;
  shownFragment = fragment;
  renderInto("details-content", content);
  if (!dialog.open) dialog.showModal();
  if (!dialog.contains(document.activeElement) && !getElement("confirmation").open) {
    dialog.querySelector(".close").focus();
  }
}

export function initializeDetails() {
  addEventListener("hashchange", () => {
    if (!getElement("back").disabled) getElement("confirmation").close(); // unless its request has been sent
    refreshDetails();
  });
  getElement("details").addEventListener("close", () => {
    shownFragment = null;
    if (document.activeElement === document.body && getElement("tenant-search").value) getElement("tenant-search").focus();
    if (location.hash.startsWith("#action=")) history.pushState(null, "", location.pathname);
  });
}
