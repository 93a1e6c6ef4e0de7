// Elements that several panels use.

import { session } from "./api.js";
import { createElement } from "./dom.js";
import { formatInteger } from "./format.js";

const TONES = {
  good: ["active", "healthy", "succeeded", "live", "done"],
  warning: ["cordoned", "drained", "blocked", "paused", "degraded", "lagging", "partial", "waiting", "draining"],
  bad: ["quarantined", "unhealthy", "failed", "aborted", "rolled_back", "disconnected"],
  neutral: ["cancelled", "connecting", "unknown", "pending", "stopped draining", "stopped filling", "stopped checking"],
};

export const getTone = (state) =>
  Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? "busy";

export const createBadge = (state) =>
  createElement("span", { class: `badge ${getTone(state)}` }, state.replaceAll("_", " "));

export const createNote = (text) => createElement("p", { class: "note" }, text);

/** The API's messages put a command between backticks. */
const formatCommands = (text) =>
  typeof text === "string"
    ? text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? createElement("code", {}, part) : part))
    : text;

export const createNotice = (tone, text) =>
  createElement("p", { class: `notice ${tone}` }, [text].flat().map(formatCommands));

/** A click calls the function that main.js registers for `action`, with `region` and `name`. */
export const createButton = (action, region, name, attributes, ...children) =>
  createElement(
    "button",
    {
      "data-key": `${action}/${region}/${name}`,
      "data-action": action,
      "data-region": region,
      "data-name": name,
      ...attributes,
    },
    children,
  );

/** A button that changes the fleet. A read-only token gets none. */
export const createChangeButton = (...parameters) => !session.isReadOnly && createButton(...parameters);

export const createMoreButton = (panel, omittedCount) =>
  omittedCount > 0 && createLink("show-more", "", panel, `Show more (${formatInteger(omittedCount)})`);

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
  const createCells = (tag, cells) => cells.map((cell) => createElement(tag, {}, cell));
  const createRow = (item) =>
    createElement(
      "tr",
      { "data-key": `${item.region}/${item.id ?? item.name}` },
      createCells("td", Object.values(columns).map((getCell) => getCell(item))),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, createCells("th", Object.keys(columns)))),
    createElement("tbody", {}, items.map(createRow)),
  );
}

export const createProblemNotice = (region, { message, next_step, server, is_critical }) =>
  createNotice(is_critical ? "bad" : "warning", [
    server && createLink("show-server", region, server),
    server && message.startsWith(`${server} `) ? message.slice(server.length) : `${server ? ": " : ""}${message}`,
    ". ",
    createElement("b", {}, "Next step: "),
    next_step,
  ]);

/** Omits the fields whose value is null or empty. */
export function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value || value === 0);
  return createElement(
    "dl",
    { class: "fields" },
    entries.map(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]),
  );
}
