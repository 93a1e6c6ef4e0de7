// The heat map, the server table and the details of one server.

import { callApi } from "./api.js";
import {
  createBadge, createBar, createButton, createChangeButton, createFields, createLink, createMoreButton,
  createNote, createNotice, createProblemNotice, createTable, getTone,
} from "./components.js";
import { createElement } from "./dom.js";
import {
  formatBytes, formatCompact, formatCount, formatInteger, formatLabels, formatPercent, formatRate,
  sumField,
} from "./format.js";
import { findRegion, isCurrent, regions } from "./regions.js";
import { createTenantTable } from "./tenants.js";

const HEAT_LEVEL_COUNT = 8;
const MAX_LABELED_CELLS = 72;
const MAX_LISTED_TENANTS = 20;

// `getHeat` is from 0 to 1. A server at its region's mean load is in the middle of the scale.
export const METRICS = {
  files: {
    getValue: (server) => (server.file_count + server.reserved_file_count) / server.file_budget,
    getHeat: (value) => value,
    formatValue: formatPercent,
    scaleLabels: ["0%", "100% of budget"],
  },
  load: {
    getValue: (server) => server.load,
    getHeat: (value, meanLoad) => value / (2 * meanLoad || 1),
    formatValue: formatRate,
    scaleLabels: ["idle", "2× region mean"],
  },
};

const listProblems = (server) =>
  (findRegion(server.region).view.problems ?? []).filter((problem) => problem.server === server.name);

export function getHealth(server) {
  if (!isCurrent(findRegion(server.region))) return "unknown";
  if (!server.healthy) return server.state === "rebuilding" ? "rebuilding" : "unhealthy";
  const lacksMember = server.members.some((m) => !m.healthy || !server.in_sync.includes(m.name));
  const lacksStandby = server.standbys?.live_count < server.standbys?.required_count;
  const hasFault = listProblems(server).some((problem) => problem.kind !== "move_stalled");
  return lacksMember || lacksStandby || hasFault ? "degraded" : "healthy";
}

/** The more important of the server's health and its state. */
function getCondition(server) {
  const health = getHealth(server);
  if (health === "unknown") return health;
  if (server.state === "quarantined" || health === "healthy") return server.state;
  return health === "degraded" && server.state !== "active" ? server.state : health;
}

/** The server's condition, and its state or health if that does not show it. */
function createStatusBadges(server) {
  const condition = getCondition(server);
  const others = condition === "unknown" ? [] : [server.state, getHealth(server)];
  return [...new Set([condition, ...others.filter((name) => !["active", "healthy"].includes(name))])].map(createBadge);
}

export function createLegend(metric) {
  const swatches = Array.from({ length: HEAT_LEVEL_COUNT }, (_, level) =>
    createElement("i", { class: `heat-${level}` }),
  );
  return [metric.scaleLabels[0], createElement("span", {}, swatches), metric.scaleLabels[1]];
}

export function createHeatMap(metric) {
  const isLabeled = regions.flatMap((region) => region.servers).length <= MAX_LABELED_CELLS;
  return regions.map((region) => {
    const { name, servers } = region;
    const meanLoad = sumField(servers, "load") / servers.length;
    const cells = servers.map((server) => createCell(server, metric, meanLoad, isLabeled));
    const note = isCurrent(region) ? formatCount(sumField(servers, "tenant_count"), "tenant") : "unknown";
    return createElement(
      "div",
      { class: isCurrent(region) ? "region" : "region stale" },
      createElement("div", {}, createElement("h3", {}, name), createNote(note)),
      createElement("div", { class: isLabeled ? "cells labeled" : "cells" }, cells),
    );
  });
}

function createCell(server, metric, meanLoad, isLabeled) {
  const value = metric.getValue(server);
  const heat = metric.getHeat(value, meanLoad);
  const level = Math.min(Math.floor(heat * HEAT_LEVEL_COUNT), HEAT_LEVEL_COUNT - 1);
  const condition = getCondition(server);
  const isActive = ["active", "degraded"].includes(condition);
  const attributes = {
    class: `cell heat-${level} ${getTone(condition)} ${isActive ? condition : "marked"}`,
    title: `${server.name}: ${metric.formatValue(value)}, ${condition}`,
    tabindex: -1, // The keyboard reaches every server through the table.
  };
  const label = isLabeled && [
    createElement("b", {}, server.name),
    isActive ? metric.formatValue(value) : condition,
  ];
  return createButton("show-server", server.region, server.name, attributes, label);
}

/** Lists the servers that need attention or are in a rebuild first, then the highest `metric`. */
export function createServerTable(servers, metric, terms, rowLimit) {
  const matches = servers.filter((server) => {
    const text = `${server.name} ${server.region} ${server.zones.join(" ")} ${formatLabels(server.labels)}`.toLowerCase();
    const states = [server.state, getHealth(server)];
    return terms.every((term) => text.includes(term) || states.some((state) => state.startsWith(term)));
  });
  if (!matches.length) return createNote(terms.length ? "No server matches." : "No servers are known.");
  const isSettled = (server) => ["active", "cordoned", "drained", "unknown"].includes(getCondition(server));
  const settledServers = new Set(matches.filter(isSettled));
  matches.sort(
    (a, b) => settledServers.has(a) - settledServers.has(b) || metric.getValue(b) - metric.getValue(a),
  );
  const table = createTable(matches.slice(0, rowLimit), {
    Server: (server) => createLink("show-server", server.region, server.name),
    State: createStatusBadges,
    Tenants: (server) => formatInteger(server.tenant_count),
    Load: (server) => formatRate(server.load),
    "Files: used + reserved / budget": createFileUsage,
    In: (server) => `${server.inbound_move_count}/${server.max_inbound_moves}`,
    Out: (server) => `${server.outbound_move_count}/${server.max_outbound_moves}`,
  });
  return [table, createMoreButton("servers", matches.length - rowLimit)];
}

function createFileUsage({ file_count, reserved_file_count, file_budget }) {
  const [used, reserved, budget] = [file_count, reserved_file_count, file_budget].map(formatCompact);
  return createElement(
    "div",
    { class: "usage" },
    createBar(file_count, reserved_file_count, file_budget),
    `${used} + ${reserved} / ${budget}`,
  );
}

export async function loadServerDetails(region, name) {
  const [server, tenants] = await Promise.all([
    callApi(region, `servers/${name}`),
    callApi(region, `tenants?server=${name}&limit=${MAX_LISTED_TENANTS}`),
  ]);
  return [
    createElement("h2", {}, name, createStatusBadges(server)),
    server.state_reason && createNotice("warning", server.state_reason),
    listProblems(server).map((problem) => createProblemNotice(region, { ...problem, server: null })),
    createFields({
      Region: region,
      Driver: server.major_version ? `PostgreSQL ${server.major_version}` : server.driver,
      Standbys: server.driver === "postgres" && describeStandbys(server),
      Zones: server.zones.join(", "),
      "Sync state": server.sync_state !== "durable" && server.sync_state,
      Labels: formatLabels(server.labels),
      Tenants: `${formatInteger(server.tenant_count)} of ${formatInteger(server.max_tenants)}`,
      "Files used": formatInteger(server.file_count),
      "Files reserved": formatInteger(server.reserved_file_count),
      "File budget": formatInteger(server.file_budget),
      Size: formatBytes(server.size_bytes),
      "Byte budget": server.byte_budget && formatBytes(server.byte_budget),
      Load: formatRate(server.load),
      "Inbound moves": `${server.inbound_move_count} of ${server.max_inbound_moves}`,
      "Outbound moves": `${server.outbound_move_count} of ${server.max_outbound_moves}`,
      "Staged copies": describeStagedCopies(server),
      "Gateway connections": describeConnections(findRegion(region).view.connections?.[name]),
    }),
    createServerButtons(server),
    createMemberTable(server),
    tenants.items.length > 0 && createTenantTable(tenants.items),
    tenants.next_cursor && createNote(`The first ${MAX_LISTED_TENANTS} tenants, by name.`),
  ];
}

const describeStandbys = ({ standbys }) =>
  standbys ? `${standbys.live_count} of ${standbys.required_count} streaming` : "unknown";

const describeStagedCopies = ({ staged_inbound_move_count: inbound, staged_outbound_move_count: outbound }) =>
  inbound + outbound > 0 ? `${formatInteger(inbound)} here, ${formatInteger(outbound)} on other servers` : null;

const describeConnections = (usage) =>
  usage &&
  `${usage.backend_count} of ${usage.budget}, ${usage.idle_backend_count} idle, ` +
    `${formatCount(usage.waiting_client_count, "client")} waiting`;

/** A PostgreSQL server's members are its agents, whose roles say nothing about its instances. */
function createMemberTable(server) {
  const hasAgents = server.driver === "postgres";
  const [primaryRole, otherRole] = hasAgents ? ["leading", "waiting"] : ["primary", "standby"];
  return createTable(server.members, {
    [hasAgents ? "Agent" : "Member"]: (member) => member.name,
    Role: (member) => (member.name === server.primary ? primaryRole : otherRole),
    ...(!hasAgents && { "In sync": (member) => (server.in_sync.includes(member.name) ? "yes" : "no") }),
    Health: (member) => createBadge(member.healthy ? "healthy" : "unhealthy"),
  });
}

function createServerButtons({ region, name, state }) {
  return createElement(
    "div",
    { class: "buttons" },
    ["cordoned", "draining", "drained"].includes(state) &&
      createChangeButton("uncordon", region, name, {}, "Uncordon…"),
    ["active", "cordoned"].includes(state) &&
      createChangeButton("drain", region, name, { class: "primary" }, "Drain…"),
  );
}
