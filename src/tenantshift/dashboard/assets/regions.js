// The latest reply of each region. Each is polled independently, so that one cannot delay another.

import { callApi } from "./api.js";
import { compareNames } from "./format.js";

export const POLL_INTERVAL_MS = 2000;
const MAX_CURRENT_AGE_MS = 3 * POLL_INTERVAL_MS;
const MAX_OPEN_MOVES = 500;
const MAX_UNLISTED_PARTS = 5;

export const regions = [];

export const findRegion = (name) => regions.find((region) => region.name === name);

/** Whether the region's figures come from a recent poll. */
export const isCurrent = (region) =>
  !region.error && performance.now() - region.polledAt < MAX_CURRENT_AGE_MS;

export const listItems = (getItems) => regions.flatMap((region) => getItems(region) ?? []);

/** All regions poll at the same instants, so one render serves them. A hidden tab does not poll. */
export async function waitForNextPoll() {
  const delay = POLL_INTERVAL_MS - (performance.now() % POLL_INTERVAL_MS);
  await new Promise((resolve) => setTimeout(resolve, delay));
  await new Promise(requestAnimationFrame);
}

/** An ID that the CLI has generated for N regions ends in -xN. */
export const countParts = (id) => Number(id.match(/^[a-z]+-[0-9a-f]{10}-x(\d+)$/)?.[1] ?? 1);

/** A part that attached to an earlier operation of its region is listed only under that one's ID. */
async function fetchUnlistedParts(region, listed) {
  const otherParts = listItems((other) => (other === region ? [] : other.operations));
  const ids = [...Map.groupBy(otherParts, (part) => part.id)]
    .filter(([id, parts]) => parts.length < countParts(id) && !listed.some((part) => part.id === id))
    .map(([id]) => id);
  const fetchPart = (id) => callApi(region.name, `operations/${id}`).then((part) => ({ ...part, id }), () => []);
  return (await Promise.all(ids.slice(-MAX_UNLISTED_PARTS).map(fetchPart))).flat();
}

export async function refreshRegion(region) {
  const polledAt = performance.now();
  const paths = ["region", "servers", "operations", `moves?limit=${MAX_OPEN_MOVES}`];
  const [view, servers, operations, moves] = await Promise.all(paths.map((path) => callApi(region.name, path)));
  operations.push(...(await fetchUnlistedParts(region, operations)));
  if (polledAt < region.polledAt) return; // A later poll has already been answered.
  servers.sort((a, b) => compareNames(a.name, b.name));
  Object.assign(region, { view, servers, operations, openMoves: moves.items, polledAt, error: null });
}

/** Polls exactly the regions `names` from now on. */
export function setRegions(names, onChange) {
  regions.splice(0, Infinity, ...regions.filter((region) => names.includes(region.name)));
  for (const name of names) if (!findRegion(name)) pollRegion(name, onChange);
}

async function pollRegion(name, onChange) {
  const region = { name, view: {}, servers: [], operations: [], polledAt: -Infinity };
  regions.push(region);
  while (regions.includes(region)) {
    try {
      await refreshRegion(region);
    } catch (error) {
      region.error = error;
    }
    onChange();
    await waitForNextPoll();
  }
}
