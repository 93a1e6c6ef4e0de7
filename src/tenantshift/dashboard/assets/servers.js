// The heat map, the server table and the details of one server.

import { callApi } from "./api.js";
import {
  createBadge, createBar, createButton, createFields, createLink, createNote, createNotice,
  createTable, getTone,
} from "./components.js";
import { createElement } from "./dom.js";
import {
  formatBytes, formatCompact, formatCount, formatInteger, formatLabels, formatPercent, formatRate,
  sumField,
} from "./format.js";
import { createTenantTable } from "./tenants.js";

const HEAT_LEVEL_COUNT = 8;
const MAX_LABELED_CELLS = 72;
const MAX_TABLE_ROWS = 10;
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

function getCondition(server) {
  if (!server.healthy && !["rebuilding", "quarantined"].includes(server.state)) return "unhealthy";
  const isDegraded = server.members.some((m) => !m.healthy || !server.in_sync.includes(m.name));
  return server.state === "active" && isDegraded ? "degraded" : server.state;
}

export function createLegend(metric) {
  const swatches = Array.from({ length: HEAT_LEVEL_COUNT }, (_, level) =>
    createElement("i", { class: `heat-${level}` }),
  );
  return [metric.scaleLabels[0], createElement("span", {}, swatches), metric.scaleLabels[1]];
}

export function createHeatMap(regions, metric) {
  const isLabeled = regions.flatMap((region) => region.servers).length <= MAX_LABELED_CELLS;
  return regions.map(({ name, servers, error }) => {
    const meanLoad = sumField(servers, "load") / servers.length;
    const cells = servers.map((server) => createCell(server, metric, meanLoad, isLabeled));
    const note = error ? "unavailable" : formatCount(sumField(servers, "tenant_count"), "tenant");
    return createElement(
      "div",
      { class: error ? "region stale" : "region" },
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
  const isActive = condition === "active";
  const attributes = {
    class: `cell heat-${level} ${isActive ? "" : `marked ${getTone(condition)}`}`,
    title: `${server.name}: ${metric.formatValue(value)}, ${condition}`,
  };
  const label = isLabeled && [
    createElement("b", {}, server.name),
    isActive ? metric.formatValue(value) : condition,
  ];
  return createButton("show-server", server.region, server.name, attributes, label);
}

/** Lists the servers that are not simply active first, then the highest values of `metric`. */
export function createServerTable(servers, metric, filterText) {
  const terms = filterText.toLowerCase().split(/\s+/);
  const matches = servers.filter((server) => {
    const text = [server.name, server.region, getCondition(server), formatLabels(server.labels)];
    return terms.every((term) => text.join(" ").toLowerCase().includes(term));
  });
  if (!matches.length) return createNote("No servers.");
  const isActive = (server) => getCondition(server) === "active";
  matches.sort((a, b) => isActive(a) - isActive(b) || metric.getValue(b) - metric.getValue(a));
  const table = createTable(matches.slice(0, MAX_TABLE_ROWS), {
    Server: (server) => createLink("show-server", server.region, server.name),
    State: (server) => createBadge(getCondition(server)),
    Tenants: (server) => formatInteger(server.tenant_count),
    Load: (server) => formatRate(server.load),
    "Files: used + reserved / budget": createFileUsage,
    In: (server) => `${server.inbound_move_count}/${server.max_inbound_moves}`,
    Out: (server) => `${server.outbound_move_count}/${server.max_outbound_moves}`,
  });
  const omittedCount = matches.length - MAX_TABLE_ROWS;
  return [table, omittedCount > 0 && createNote(`${formatInteger(omittedCount)} more. Filter to find one.`)];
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
    createElement("h2", {}, name, createBadge(getCondition(server))),
    server.state_reason && createNotice("warning", server.state_reason),
    createFields({
      Region: region,
      Driver: server.driver,
      Labels: formatLabels(server.labels),
      Tenants: `${formatInteger(server.tenant_count)} of ${formatInteger(server.max_tenants)}`,
      "Files used": formatInteger(server.file_count),
      "Files reserved": formatInteger(server.reserved_file_count),
      "File budget": formatInteger(server.file_budget),
      Size: formatBytes(server.size_bytes),
      Load: formatRate(server.load),
      "Inbound moves": `${server.inbound_move_count} of ${server.max_inbound_moves}`,
      "Outbound moves": `${server.outbound_move_count} of ${server.max_outbound_moves}`,
    }),
    createServerButtons(server),
    createTable(server.members, {
      Member: (member) => member.name,
      Role: (member) => (member.name === server.primary ? "primary" : "standby"),
      "In sync": (member) => (server.in_sync.includes(member.name) ? "yes" : "no"),
      Health: (member) => createBadge(member.healthy ? "healthy" : "unhealthy"),
    }),
    tenants.items.length > 0 && createTenantTable(tenants.items),
    tenants.next_cursor && createNote(`The first ${MAX_LISTED_TENANTS} tenants, by name.`),
  ];
}

function createServerButtons({ region, name, state }) {
  return createElement(
    "div",
    { class: "buttons" },
    ["cordoned", "draining", "drained"].includes(state) &&
      createButton("uncordon", region, name, {}, "Uncordon…"),
    ["active", "cordoned"].includes(state) &&
      createButton("drain", region, name, { class: "primary" }, "Drain…"),
  );
}
