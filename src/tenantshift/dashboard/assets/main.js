// Polls each region independently, so one that is down does not delay the others, and renders.

import { cancelMove, controlOperation, drainServer, uncordonServer } from "./actions.js";
import { callApi, initializeToken, listRegions } from "./api.js";
import { createBadge, createNotice } from "./components.js";
import { getElement, renderInto } from "./dom.js";
import { compareNames } from "./format.js";
import { createMoveTable, loadMoveDetails } from "./moves.js";
import { createOperationList } from "./operations.js";
import {
  METRICS, createHeatMap, createLegend, createServerTable, loadServerDetails,
} from "./servers.js";
import { createAppServerTable, createNotices, createSummary } from "./summary.js";
import { loadTenantDetails, searchTenants } from "./tenants.js";

const POLL_INTERVAL_MS = 2000;
const RENDER_DELAY_MS = 50;

let regions = [];
let loadDetails = null;
let renderTimer = null;

const ACTIONS = {
  "show-server": (region, name) => showDetails(() => loadServerDetails(region, name)),
  "show-tenant": (region, name) => showDetails(() => loadTenantDetails(region, name)),
  "show-move": (region, id) => showDetails(() => loadMoveDetails(region, id)),
  "cancel-move": cancelMove,
  drain: drainServer,
  uncordon: uncordonServer,
  pause: (region, id) => controlOperation("pause", region, id),
  resume: (region, id) => controlOperation("resume", region, id),
  cancel: (region, id) => controlOperation("cancel", region, id),
};

const createErrorNotice = (error) => createNotice("bad", error.message);

/** All regions poll at the same instants, so one render serves them. A hidden tab does not poll. */
async function waitForNextPoll() {
  const delay = POLL_INTERVAL_MS - (performance.now() % POLL_INTERVAL_MS);
  await new Promise((resolve) => setTimeout(resolve, delay));
  await new Promise(requestAnimationFrame);
}

async function pollRegion(region) {
  for (;;) {
    try {
      const [view, servers, operations, moves] = await Promise.all(
        ["region", "servers", "operations", "moves?limit=100"].map((path) => callApi(region.name, path)),
      );
      servers.sort((a, b) => compareNames(a.name, b.name));
      Object.assign(region, { view, servers, operations, openMoves: moves.items, error: null });
    } catch (error) {
      region.error = error.message;
    }
    renderTimer ??= setTimeout(renderFleet, RENDER_DELAY_MS);
    await waitForNextPoll();
  }
}

function renderFleet() {
  renderTimer = null;
  const collectItems = (getItems) => regions.flatMap((region) => getItems(region) ?? []);
  const servers = collectItems((region) => region.servers);
  const finishedMoves = collectItems((region) => region.view.recent_moves);
  const metric = METRICS[getElement("metric").querySelector(":checked").value];
  const isLive = regions.some((region) => !region.error);
  renderInto("connection", createBadge(isLive ? "live" : "disconnected"));
  renderInto("notices", regions.map(createNotices));
  renderInto("summary", createSummary(regions, servers));
  renderInto("legend", createLegend(metric));
  renderInto("heat-map", createHeatMap(regions, metric));
  renderInto("servers", createServerTable(servers, metric, getElement("server-filter").value));
  renderInto("operations", createOperationList(collectItems((region) => region.operations)));
  renderInto("moves", createMoveTable(collectItems((region) => region.openMoves), finishedMoves));
  renderInto("app-servers", createAppServerTable(collectItems((region) => region.view.app_servers)));
}

async function showDetails(load) {
  loadDetails = load;
  await refreshDetails();
  getElement("details").showModal();
}

async function refreshDetails() {
  const load = loadDetails;
  const content = await load().catch(createErrorNotice);
  if (load === loadDetails) renderInto("details-content", content);
}

async function refreshSearchResults() {
  const readPrefix = () => getElement("tenant-search").value.trim().toLowerCase();
  const prefix = readPrefix();
  const names = regions.filter((region) => !region.error).map((region) => region.name);
  const content = prefix && (await searchTenants(names, prefix).catch(createErrorNotice));
  if (prefix === readPrefix()) renderInto("search-results", content);
}

async function discoverRegions() {
  for (;;) {
    try {
      return await listRegions();
    } catch (error) {
      renderInto("notices", createErrorNotice(error));
      await waitForNextPoll();
    }
  }
}

initializeToken();
document.addEventListener("click", (event) => {
  const target = event.target.closest("[data-action]")?.dataset;
  if (target) ACTIONS[target.action](target.region, target.name);
});
getElement("metric").addEventListener("change", renderFleet);
getElement("server-filter").addEventListener("input", renderFleet);
getElement("tenant-search").addEventListener("input", refreshSearchResults);
setInterval(() => getElement("details").open && refreshDetails(), POLL_INTERVAL_MS);
renderInto("connection", createBadge("connecting"));
regions = (await discoverRegions()).map((name) => ({ name, view: {}, servers: [] }));
regions.forEach(pollRegion);
