// The fleet's totals, its warnings and the lag of its app servers.

import { createBadge, createNote, createNotice, createTable } from "./components.js";
import { createElement } from "./dom.js";
import {
  formatBytes, formatCompact, formatCount, formatDuration, formatInteger, formatPercent, formatRate,
  sumField,
} from "./format.js";

const MAX_NORMAL_LAG_SECONDS = 1;
const MAX_LISTED_APP_SERVERS = 8;

export function createNotices({ name, error, view }) {
  if (error) return createNotice("bad", `Region ${name} is unavailable, and its figures are old: ${error}`);
  return [
    view.recovery_reason && createNotice("bad", `Region ${name}: ${view.recovery_reason}`),
    typeof view.moves_paused_reason === "string" &&
      createNotice("warning", `Moves in region ${name} are paused: ${view.moves_paused_reason}`),
  ];
}

const createTile = (title, value, note) =>
  createElement(
    "div",
    {},
    createElement("dt", {}, title),
    createElement("dd", {}, createElement("b", {}, value), createNote(note)),
  );

export function createSummary(regions, servers) {
  const getTotal = (field) => sumField(servers, field);
  const unhealthyCount = servers.length - getTotal("healthy");
  const health = unhealthyCount ? `${formatInteger(unhealthyCount)} not healthy` : "all healthy";
  const maxLoad = Math.max(0, ...servers.map((server) => server.load));
  return [
    createTile("Servers", formatInteger(servers.length), `${formatCount(regions.length, "region")}, ${health}`),
    createTile("Tenants", formatInteger(getTotal("tenant_count")), formatBytes(getTotal("size_bytes"))),
    createTile(
      "File use",
      formatPercent(getTotal("file_count") / (getTotal("file_budget") || 1)),
      `${formatCompact(getTotal("file_count"))} of ${formatCompact(getTotal("file_budget"))} files`,
    ),
    createTile("Requests", formatRate(getTotal("load")), `busiest server ${formatRate(maxLoad)}`),
    createTile(
      "Moves in progress",
      formatInteger(getTotal("outbound_move_count")),
      `${formatCompact(getTotal("reserved_file_count"))} files reserved`,
    ),
    createWritePauseTile(regions),
  ];
}

/** Percentiles cannot be merged, so the tile shows the region with the highest p99. */
function createWritePauseTile(regions) {
  const measured = regions.filter((region) => region.view.write_pause);
  if (!measured.length) return createTile("Write pause p99", "–", "no recent moves");
  const [worst] = measured.sort((a, b) => b.view.write_pause.p99_ms - a.view.write_pause.p99_ms);
  const { p50_ms, p99_ms, max_ms } = worst.view.write_pause;
  return createTile(
    regions.length > 1 ? `Write pause p99 (${worst.name})` : "Write pause p99",
    formatDuration(p99_ms),
    `p50 ${formatDuration(p50_ms)}, max ${formatDuration(max_ms)}`,
  );
}

export function createAppServerTable(appServers) {
  const lagging = appServers.filter((app) => !app.healthy || app.lag_seconds > MAX_NORMAL_LAG_SECONDS);
  lagging.sort((a, b) => b.lag_seconds - a.lag_seconds);
  const total = formatCount(appServers.length, "app server");
  return [
    lagging.length > 0 &&
      createTable(lagging.slice(0, MAX_LISTED_APP_SERVERS), {
        "App server": (app) => app.name,
        State: (app) => createBadge(app.healthy ? "lagging" : "unhealthy"),
        "Route lag": (app) => formatDuration(1000 * app.lag_seconds),
      }),
    createNote(`Routes are current on ${formatInteger(appServers.length - lagging.length)} of ${total}.`),
  ];
}
