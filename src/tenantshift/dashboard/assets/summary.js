// The fleet's totals, its warnings and the lag of its app servers.

import { ConnectionError, session } from "./api.js";
import {
  createBadge, createLink, createNote, createNotice, createProblemNotice, createTable,
} from "./components.js";
import { createElement } from "./dom.js";
import {
  formatBytes, formatCompact, formatCount, formatDuration, formatInteger, formatPercent, formatRate,
  sumField,
} from "./format.js";
import { isCurrent, listItems, regions } from "./regions.js";
import { getHealth } from "./servers.js";

const MAX_NORMAL_LAG_SECONDS = 1;
const MAX_LISTED_APP_SERVERS = 8;
const MAX_LISTED_PROBLEMS = 6;

export function createNotices() {
  const { error } = regions.find((region) => region.error instanceof ConnectionError) ?? {};
  if (!error || regions.some(isCurrent)) return [regions.map(createRegionNotices), session.stoppedUrls.map(createStoppedNotice)];
  const otherUrls = session.localUrls.filter((url) => url !== location.origin);
  return createNotice("bad", [
    `${error.message} All figures are old. `,
    otherUrls.map((url) => [createElement("a", { href: url }, `Try ${url}`), " "]),
  ]);
}

const createStoppedNotice = (url) =>
  createProblemNotice(null, {
    message: `The orchestrator at ${url} does not answer`,
    next_step: "run `tenantshift up` on its host",
  });

function createRegionNotices(region) {
  const { name, error, view } = region;
  if (!isCurrent(region)) {
    const figures = region.servers.length ? "its figures are old" : "the totals omit it";
    if (error) return createNotice("bad", `Region ${name} is unavailable, and ${figures}: ${error.message}`);
    return createNotice("warning", `Waiting for region ${name}: ${figures}.`);
  }
  const problems = view.problems.toSorted((a, b) => !!b.is_critical - !!a.is_critical);
  const omittedCount = problems.length - MAX_LISTED_PROBLEMS;
  return [
    view.recovery_reason && createNotice("bad", `Region ${name}: ${view.recovery_reason}`),
    problems.slice(0, MAX_LISTED_PROBLEMS).map((problem) => createProblemNotice(name, problem)),
    omittedCount > 0 &&
      createNote(`${formatCount(omittedCount, "more problem")} in region ${name}: see \`tenantshift status\`.`),
  ];
}

const createTile = (title, value, note) =>
  createElement(
    "div",
    {},
    createElement("dt", {}, title),
    createElement("dd", {}, createElement("b", {}, value), createNote(note)),
  );

function describeHealth(servers) {
  const groups = [...Map.groupBy(servers, getHealth)].filter(([health]) => health !== "healthy");
  const unknownCount = regions.filter((region) => !isCurrent(region)).length;
  const faults = groups.map(([health, group]) => `${formatInteger(group.length)} ${health}`);
  if (session.stoppedUrls.length) faults.push(`${formatCount(session.stoppedUrls.length, "orchestrator")} down`);
  const regionCount = formatCount(regions.length, "region");
  if (unknownCount) return [`${regionCount} (${unknownCount} not current)`, ...faults].join(", ");
  return `${regionCount}, ${faults.join(", ") || "all healthy"}`;
}

export function createSummary(servers) {
  if (!servers.length && !regions.every(isCurrent)) return createTile("Servers", "–", "unknown");
  const getTotal = (field) => sumField(servers, field);
  const [busiest] = servers.toSorted((a, b) => b.load - a.load);
  const busiestNote = busiest && [
    "busiest ", createLink("show-server", busiest.region, busiest.name), ` ${formatRate(busiest.load)}`,
  ];
  return [
    createTile("Servers", formatInteger(servers.length), describeHealth(servers)),
    createTile("Tenants", formatInteger(getTotal("tenant_count")), formatBytes(getTotal("size_bytes"))),
    createTile(
      "File use",
      formatPercent(getTotal("file_count") / (getTotal("file_budget") || 1)),
      `${formatCompact(getTotal("file_count"))} of ${formatCompact(getTotal("file_budget"))} files`,
    ),
    createTile("Requests", formatRate(getTotal("load")), busiestNote),
    createTile(
      "Moves in progress",
      formatInteger(getTotal("outbound_move_count")),
      `${formatInteger(getTotal("staged_inbound_move_count"))} staged, ${formatCompact(getTotal("reserved_file_count"))} files reserved`,
    ),
    createWritePauseTile(),
  ];
}

/** Percentiles cannot be merged, so the tile shows the region with the highest p99. */
function createWritePauseTile() {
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

export function createAppServerTable() {
  if (!regions.some(isCurrent)) return createNote("Unknown.");
  const appServers = listItems((region) => (isCurrent(region) ? region.view.app_servers : []));
  const lagging = appServers.filter((app) => !app.healthy || app.lag_seconds > MAX_NORMAL_LAG_SECONDS);
  lagging.sort((a, b) => b.lag_seconds - a.lag_seconds);
  const total = formatCount(appServers.length, "app server");
  return [
    lagging.length > 0 &&
      createTable(lagging.slice(0, MAX_LISTED_APP_SERVERS), {
        "App server": (app) => app.name,
        State: (app) => createBadge(app.healthy === null ? "unknown" : app.healthy ? "lagging" : "unhealthy"),
        "Route lag": (app) => formatDuration(1000 * app.lag_seconds),
      }),
    createNote(`Routes are current on ${formatInteger(appServers.length - lagging.length)} of ${total}.`),
  ];
}
