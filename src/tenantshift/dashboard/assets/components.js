// Elements that several panels use.

import { createElement } from "./dom.js";

const TONES = {
  good: ["active", "healthy", "succeeded", "live"],
  warning: ["cordoned", "drained", "blocked", "paused", "degraded", "lagging"],
  bad: ["quarantined", "unhealthy", "failed", "aborted", "rolled_back", "disconnected"],
  neutral: ["cancelled", "connecting"],
};

export const getTone = (state) =>
  Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? "busy";

export const createBadge = (state) =>
  createElement("span", { class: `badge ${getTone(state)}` }, state.replaceAll("_", " "));

export const createNote = (text) => createElement("p", { class: "note" }, text);

export const createNotice = (tone, text) => createElement("p", { class: `notice ${tone}` }, text);

/** A click calls the function that main.js registers for `action`, with `region` and `name`. */
export const createButton = (action, region, name, attributes, ...children) =>
  createElement(
    "button",
    { "data-action": action, "data-region": region, "data-name": name, ...attributes },
    children,
  );

export const createLink = (action, region, name, text = name) =>
  createButton(action, region, name, { class: "link" }, text);

/** A bar with a solid part for `used` and a hatched part for `pending`. */
export function createBar(used, pending, total) {
  const createPart = (value) =>
    createElement("span", { style: `width: ${((100 * value) / (total || 1)).toFixed(1)}%` });
  return createElement("div", { class: "bar" }, createPart(used), createPart(pending));
}

/** `columns` maps each heading to a function from an item to its cell. */
export function createTable(items, columns) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  const getCells = (item) => Object.values(columns).map((getCell) => getCell(item));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", Object.keys(columns))),
    createElement("tbody", {}, items.map((item) => createRow("td", getCells(item)))),
  );
}

/** Omits the fields whose value is null or empty. */
export function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value || value === 0);
  return createElement(
    "dl",
    { class: "fields" },
    entries.map(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]),
  );
}
