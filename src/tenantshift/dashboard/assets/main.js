// Renders the regions' latest replies, and connects the page's controls.

import { controlMove, controlOperation, drainServer, uncordonServer } from "./actions.js";
import { initializeToken, listRegions, refreshStoppedUrls, session } from "./api.js";
import { createBadge, createNotice } from "./components.js";
import { DETAILS_LOADERS, initializeDetails, refreshDetails, showDetails } from "./details.js";
import { getElement, renderInto } from "./dom.js";
import { createMoveTable } from "./moves.js";
import { createOperationList } from "./operations.js";
import { POLL_INTERVAL_MS, isCurrent, listItems, regions, setRegions, waitForNextPoll } from "./regions.js";
import { METRICS, createHeatMap, createLegend, createServerTable } from "./servers.js";
import { createAppServerTable, createNotices, createSummary } from "./summary.js";
import { initializeSearch, refreshSearchResults } from "./tenants.js";

const RENDER_DELAY_MS = 50;
const INITIAL_ROW_LIMITS = { servers: 10, operations: 5, moves: 8 };

const rowLimits = { ...INITIAL_ROW_LIMITS };
let renderTimer = null;

const ACTIONS = {
  drain: drainServer,
  uncordon: uncordonServer,
  "show-more": (_, panel) => {
    rowLimits[panel] *= 4;
    renderFleet();
  },
};
for (const verb of ["pause", "resume", "cancel"]) {
  ACTIONS[`${verb}-operation`] = (_, id) => controlOperation(verb, id);
  ACTIONS[`${verb}-move`] = (region, id) => controlMove(verb, region, id);
}

function getConnectionState() {
  if (regions.every(isCurrent)) return "live";
  if (regions.some(isCurrent)) return "partial";
  return regions.some((region) => region.error || region.servers.length) ? "disconnected" : "connecting";
}

function renderFleet() {
  renderTimer = null;
  const servers = listItems((region) => region.servers);
  const metric = METRICS[getElement("metric").querySelector(":checked").value];
  const readFilter = (id) => getElement(id).value.toLowerCase().split(/\s+/).filter(Boolean);
  getElement("read-only").hidden = !session.isReadOnly;
  renderInto("connection", createBadge(getConnectionState()));
  renderInto("notices", createNotices());
  renderInto("summary", createSummary(servers));
  renderInto("legend", createLegend(metric));
  renderInto("heat-map", createHeatMap(metric));
  renderInto("servers", createServerTable(servers, metric, readFilter("server-filter"), rowLimits.servers));
  renderInto("operations", createOperationList(rowLimits.operations));
  renderInto("moves", createMoveTable(readFilter("move-filter"), rowLimits.moves));
  renderInto("app-servers", createAppServerTable());
}

function scheduleRender() {
  renderTimer ??= setTimeout(renderFleet, RENDER_DELAY_MS);
}

async function discoverRegions() {
  for (;;) {
    try {
      return await listRegions();
    } catch (error) {
      renderInto("notices", createNotice("bad", error.message));
      await waitForNextPoll();
    }
  }
}

/** Calls do not overlap, because slow ones would take all of the browser's six connections. */
async function repeatEachPoll(refresh) {
  for (;;) {
    await refresh();
    await waitForNextPoll();
  }
}

initializeToken();
renderInto("connection", createBadge("connecting"));
setRegions(await discoverRegions(), scheduleRender);
initializeSearch();
initializeDetails();
document.addEventListener("click", (event) => {
  const { action, region, name } = event.target.closest("[data-action]")?.dataset ?? {};
  if (DETAILS_LOADERS.has(action)) showDetails(action, region, name);
  else ACTIONS[action]?.(region, name);
});
for (const id of ["metric", "server-filter", "move-filter"]) {
  getElement(id).addEventListener("input", renderFleet);
}
// Also renders while no reply arrives, because that is what makes figures old.
setInterval(scheduleRender, POLL_INTERVAL_MS / 2);
repeatEachPoll(refreshDetails);
repeatEachPoll(refreshSearchResults);
// The local region's own poll reports it if the page's orchestrator does not answer.
repeatEachPoll(() => refreshStoppedUrls().catch(() => {}));
repeatEachPoll(() => listRegions().then((names) => setRegions(names, scheduleRender), () => {}));
