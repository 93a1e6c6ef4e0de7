// The details panel. Its subject is in the URL's fragment, so Back and reloading work.

import { createNotice } from "./components.js";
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

export function showDetails(action, region, name) {
  location.hash = new URLSearchParams({ action, region, name });
}

export async function refreshDetails() {
  const dialog = getElement("details");
  const fragment = location.hash;
  const { action, region, name = "" } = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  const load = DETAILS_LOADERS.get(action);
  if (!load || !findRegion(region) || !NAME_PATTERN.test(name)) return dialog.close();
  const content = await load(region, name).catch((error) => createNotice("bad", error.message));
  if (fragment !== location.hash) return;
  renderInto("details-content", content);
  if (!dialog.open) dialog.showModal();
  if (!dialog.contains(document.activeElement) && !getElement("confirmation").open) {
    dialog.querySelector(".close").focus();
  }
}

export function initializeDetails() {
  addEventListener("hashchange", refreshDetails);
  getElement("details").addEventListener("close", () => {
    if (location.hash.startsWith("#action=")) history.pushState(null, "", location.pathname);
  });
}
