// The move list and the timeline of one move.

import { callApi } from "./api.js";
import {
  createBadge, createChangeButton, createFields, createLink, createMoreButton, createNote, createNotice,
  createTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatElapsed, formatTime } from "./format.js";
import { findRegion, isCurrent, listItems } from "./regions.js";

const formatWritePause = (move) =>
  move.write_pause_ms === null ? "" : formatDuration(move.write_pause_ms);

function getPhase(move) {
  if (!move.finished_at && !isCurrent(findRegion(move.region))) return "unknown";
  return (move.paused && "paused") || (move.waiting_for && "waiting") || move.phase;
}

/** Lists open moves first, oldest first so that a stuck one stays visible, then the newest. */
export function createMoveTable(terms, rowLimit) {
  const finishedMoves = listItems((region) => region.view.recent_moves);
  const finishedIds = new Set(finishedMoves.map((move) => move.id));
  const openMoves = listItems((region) => region.openMoves).filter((move) => !finishedIds.has(move.id));
  const moves = [
    ...openMoves.sort((a, b) => Date.parse(a.started_at) - Date.parse(b.started_at)),
    ...finishedMoves.sort((a, b) => Date.parse(b.finished_at) - Date.parse(a.finished_at)),
  ].filter((move) => {
    const text = [move.tenant, move.source, move.target, getPhase(move)].join(" ");
    return terms.every((term) => text.includes(term));
  });
  const absence = terms.length ? "No open or recent move matches." : "No open or recent moves.";
  if (!moves.length) return createNote(`${absence} A tenant's panel lists its older ones.`);
  const table = createTable(moves.slice(0, rowLimit), {
    Tenant: (move) => createLink("show-move", move.region, move.id, move.tenant),
    Route: (move) => `${move.source} → ${move.target}`,
    Phase: (move) => createBadge(getPhase(move)),
    Time: (move) => formatElapsed(move.started_at, move.finished_at),
    Pause: formatWritePause,
  });
  return [table, createMoreButton("moves", moves.length - rowLimit)];
}

export async function loadMoveDetails(region, id) {
  const move = await callApi(region, `moves/${id}`);
  const steps = move.timeline.map(({ time, event, detail }) =>
    createElement(
      "li",
      {},
      createElement("b", {}, event.replaceAll("_", " ")),
      createElement("time", { datetime: time }, `+${formatElapsed(move.started_at, time)}`),
      detail && createNote(detail),
    ),
  );
  return [
    createElement("h2", {}, `Move of ${move.tenant}`, createBadge(getPhase(move))),
    move.waiting_for && createNotice("warning", move.waiting_for),
    move.error && createNotice("bad", move.error),
    createFields({
      ID: move.id,
      Tenant: createLink("show-tenant", region, move.tenant),
      Source: createLink("show-server", region, move.source),
      Target: createLink("show-server", region, move.target),
      Strategy: move.strategy,
      Size: `${formatCount(move.file_count, "file")}, ${formatBytes(move.size_bytes)}`,
      "Write pause": formatWritePause(move),
      Operation: move.operation_id && createLink("show-operation", region, move.operation_id),
      Started: formatTime(move.started_at),
    }),
    createElement("ol", { class: "timeline", "aria-label": "Timeline" }, steps),
    ["copying", "staged"].includes(move.phase) &&
      createElement(
        "div",
        { class: "buttons" },
        move.paused
          ? createChangeButton("resume-move", region, id, {}, "Resume…")
          : createChangeButton("pause-move", region, id, {}, "Pause…"),
        createChangeButton("cancel-move", region, id, {}, "Cancel…"),
      ),
  ];
}
