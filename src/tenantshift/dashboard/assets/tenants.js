// Tenant search and the details of one tenant.

import { callApi } from "./api.js";
import { createFields, createLink, createNote, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatLabels, formatRate } from "./format.js";

const MAX_RESULTS_PER_REGION = 8;
const NAME_PATTERN = /^[a-z0-9][a-z0-9_-]{0,47}$/;

const formatUsage = ({ file_count, size_bytes }) =>
  file_count === null ? "unknown" : `${formatCount(file_count, "file")}, ${formatBytes(size_bytes)}`;

export const createTenantTable = (tenants) =>
  createTable(tenants, {
    Tenant: (tenant) => createLink("show-tenant", tenant.region, tenant.name),
    Server: (tenant) => tenant.server,
    Size: formatUsage,
  });

export async function searchTenants(regionNames, prefix) {
  const path = `tenants?prefix=${prefix}&limit=${MAX_RESULTS_PER_REGION}`;
  const searchedRegions = NAME_PATTERN.test(prefix) ? regionNames : [];
  const pages = await Promise.all(searchedRegions.map((region) => callApi(region, path)));
  const tenants = pages.flatMap((page) => page.items);
  if (!tenants.length) return createNote(`No tenant's name starts with "${prefix}".`);
  return createTenantTable(tenants);
}

export async function loadTenantDetails(region, name) {
  const tenant = await callApi(region, `tenants/${name}`);
  return [
    createElement("h2", {}, name),
    createFields({
      Region: region,
      Server: createLink("show-server", region, tenant.server),
      Epoch: tenant.epoch,
      Size: formatUsage(tenant),
      Load: formatRate(tenant.load),
      "Pinned to": formatLabels(tenant.selector) || (tenant.pinned && tenant.server),
      "Open move": tenant.move_id && createLink("show-move", region, tenant.move_id),
      "Connection URL": tenant.connection_url,
    }),
  ];
}
