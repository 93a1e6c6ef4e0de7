// Tenant search and the details of one tenant.

import { callApi } from "./api.js";
import { createFields, createLink, createNote, createNotice, createTable } from "./components.js";
import { createElement, getElement, renderInto } from "./dom.js";
import { formatBytes, formatCount, formatLabels, formatRate, formatTime } from "./format.js";
import { regions } from "./regions.js";

const MAX_RESULTS_PER_REGION = 8;
const MAX_LISTED_ROLLBACKS = 10;
const NAME_PATTERN = /^[a-z0-9][a-z0-9_-]{0,47}$/;

const formatUsage = ({ file_count, size_bytes }) =>
  file_count === null ? "unknown" : `${formatCount(file_count, "file")}, ${formatBytes(size_bytes)}`;

export const createTenantTable = (tenants) =>
  createTable(tenants, {
    Tenant: (tenant) => createLink("show-tenant", tenant.region, tenant.name),
    Server: (tenant) => tenant.server,
    Size: formatUsage,
  });

let searchCount = 0;
let renderedSearchNumber = 0;

const readPrefix = () => getElement("tenant-search").value.trim().toLowerCase();

async function searchRegion(region, prefix) {
  if (region.error) return { region, items: [], isUnsearched: true };
  try {
    const path = `tenants?prefix=${prefix}&limit=${MAX_RESULTS_PER_REGION + 1}`;
    return { region, items: (await callApi(region.name, path)).items };
  } catch {
    return { region, items: [], isUnsearched: true };
  }
}

async function searchTenants(prefix) {
  const searchedRegions = NAME_PATTERN.test(prefix) ? regions : [];
  const pages = await Promise.all(searchedRegions.map((region) => searchRegion(region, prefix)));
  const tenants = pages.flatMap((page) => page.items.slice(0, MAX_RESULTS_PER_REGION));
  tenants.sort((a, b) => (b.name === prefix) - (a.name === prefix)); // Enter opens the first.
  const unsearched = pages.filter((page) => page.isUnsearched);
  return [
    tenants.length > 0 && createTenantTable(tenants),
    !tenants.length && !unsearched.length && createNote(`No tenant's name starts with "${prefix}".`),
    pages.some((page) => page.items.length > MAX_RESULTS_PER_REGION) &&
      createNote("More tenants match. Type more of the name."),
    unsearched.map((page) => createNotice("bad", `Region ${page.region.name} could not be searched.`)),
  ];
}

export async function refreshSearchResults() {
  const prefix = readPrefix();
  const searchNumber = ++searchCount;
  const content = prefix && (await searchTenants(prefix));
  if (prefix !== readPrefix() || searchNumber < renderedSearchNumber) return;
  renderedSearchNumber = searchNumber;
  renderInto("search-results", content);
}

/** Enter opens the first result, and the arrow keys move between the results. */
export function initializeSearch() {
  const input = getElement("tenant-search");
  input.addEventListener("input", () => {
    renderInto("search-results", readPrefix() && createNote("Searching…"));
    refreshSearchResults();
  });
  input.parentElement.addEventListener("keydown", async (event) => {
    const listControls = () => [input, ...getElement("search-results").querySelectorAll("button")];
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step) {
      event.preventDefault();
      listControls()[listControls().indexOf(event.target) + step]?.focus();
    } else if (event.key === "Enter" && event.target === input) {
      await refreshSearchResults();
      const [, first] = listControls();
      // The tenant with the exact name can be in a region that was not searched.
      const isComplete = !getElement("search-results").querySelector(".notice");
      if (isComplete || first?.textContent === readPrefix()) first?.click();
    }
  });
}

function createCopyTable(region, copies) {
  return createTable(copies.toReversed(), {
    Server: (copy) => copy.server,
    Epoch: (copy) => copy.epoch,
    From: ({ live_from, move_id }) =>
      live_from ? createLink("show-move", region, move_id, formatTime(live_from)) : "earlier",
    Until: (copy) => (copy.live_until ? formatTime(copy.live_until) : "now"),
  });
}

export async function loadTenantDetails(region, name) {
  const [tenant, moves] = await Promise.all([
    callApi(region, `tenants/${name}`),
    callApi(region, `moves?tenant=${name}&include_finished=true`),
  ]);
  const rolledBack = moves.items.filter((move) => move.phase === "rolled_back").slice(-MAX_LISTED_ROLLBACKS);
  return [
    createElement("h2", {}, name),
    createFields({
      Region: region,
      Server: createLink("show-server", region, tenant.server),
      Epoch: tenant.epoch,
      Size: formatUsage(tenant),
      Load: tenant.file_count === null ? "unknown" : formatRate(tenant.load),
      "Pool mode": tenant.pool_mode,
      "Pinned to": formatLabels(tenant.selector) || (tenant.pinned && tenant.server),
      "Pin expires": tenant.pin_expires_at && formatTime(tenant.pin_expires_at),
      "Open move": tenant.move_id && createLink("show-move", region, tenant.move_id),
      "Connection URL": tenant.connection_url,
      "Read-only URL": tenant.read_only_url,
    }),
    createElement("h3", {}, "Live copies"),
    createCopyTable(region, tenant.copies),
    rolledBack.length > 0 && [
      createElement("h3", {}, "Moves that rolled back"),
      createTable(rolledBack, {
        Target: (move) => move.target,
        Started: (move) => createLink("show-move", region, move.id, formatTime(move.started_at)),
      }),
    ],
  ];
}
