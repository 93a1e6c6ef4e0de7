// The list of operations, with progress, finish time and bottleneck.

import { createBadge, createBar, createButton, createNote, createNotice } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatElapsed, formatInteger, formatLabels, formatTime } from "./format.js";

const OPEN_STATES = ["running", "blocked", "paused"];
const MAX_OPEN_OPERATIONS = 20;
const MIN_LISTED_OPERATIONS = 3;

const isOpen = (operation) => OPEN_STATES.includes(operation.state);

export function describeOperation({ kind, spec, region }) {
  if (kind === "move") return `move ${spec.tenant} to ${spec.target}`;
  const servers = spec.servers ?? [];
  const subject = servers.length > 3 ? formatCount(servers.length, "server") : servers.join(", ");
  return `${kind} ${formatLabels(spec.selector ?? {}) || subject || region}`;
}

export function createOperationList(operations) {
  if (!operations.length) return createNote("No operations. Select a server to drain it.");
  const sorted = operations.toSorted(
    (a, b) => isOpen(b) - isOpen(a) || Date.parse(b.created_at) - Date.parse(a.created_at),
  );
  const openCount = operations.filter(isOpen).length;
  const listedCount = Math.max(Math.min(openCount, MAX_OPEN_OPERATIONS), MIN_LISTED_OPERATIONS);
  return [
    sorted.slice(0, listedCount).map(createOperation),
    openCount > listedCount && createNote(`${formatInteger(openCount - listedCount)} more are open.`),
  ];
}

function createOperation(operation) {
  const { id, region, state, blocked_reason, bottleneck } = operation;
  const buttons = isOpen(operation) && [
    state === "paused"
      ? createButton("resume", region, id, {}, "Resume…")
      : createButton("pause", region, id, {}, "Pause…"),
    createButton("cancel", region, id, {}, "Cancel…"),
  ];
  const title = createElement("h3", { title: `${id} in ${region}` }, describeOperation(operation));
  return createElement(
    "article",
    {},
    createElement("header", {}, title, createBadge(state), createElement("div", { class: "buttons" }, buttons)),
    isOpen(operation) &&
      createBar(operation.succeeded_move_count, operation.running_move_count, operation.total_move_count),
    createNote(describeProgress(operation)),
    bottleneck && createNote(`Bottleneck: ${bottleneck}`),
    blocked_reason && createNotice(state === "failed" ? "bad" : "warning", blocked_reason),
  );
}

function describeProgress(operation) {
  const { estimated_finish_at, finished_at, running_move_count, rolled_back_move_count } = operation;
  const total = formatCount(operation.total_move_count, "move");
  const parts = [
    `${formatInteger(operation.succeeded_move_count)} of ${total}`,
    running_move_count && `${running_move_count} running`,
    rolled_back_move_count && `${rolled_back_move_count} rolled back`,
    estimated_finish_at &&
      `finishes at ${formatTime(estimated_finish_at)}, in ${formatElapsed(null, estimated_finish_at)}`,
    finished_at &&
      `took ${formatElapsed(operation.created_at, finished_at)}, until ${formatTime(finished_at)}`,
  ];
  return parts.filter(Boolean).join(" · ");
}
