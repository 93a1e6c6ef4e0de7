// The move list and the timeline of one move.

import { callApi } from "./api.js";
import {
  createBadge, createButton, createFields, createLink, createNote, createNotice, createTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatElapsed, formatTime } from "./format.js";

const MAX_LISTED_MOVES = 8;

const formatWritePause = (move) =>
  move.write_pause_ms === null ? "" : formatDuration(move.write_pause_ms);

/** Lists open moves first, oldest first so that a stuck one stays visible, then the newest. */
export function createMoveTable(openMoves, finishedMoves) {
  const moves = [
    ...openMoves.toSorted((a, b) => Date.parse(a.started_at) - Date.parse(b.started_at)),
    ...finishedMoves.toSorted((a, b) => Date.parse(b.finished_at) - Date.parse(a.finished_at)),
  ];
  if (!moves.length) return createNote("No recent moves.");
  return createTable(moves.slice(0, MAX_LISTED_MOVES), {
    Tenant: (move) => createLink("show-move", move.region, move.id, move.tenant),
    Route: (move) => `${move.source} → ${move.target}`,
    Phase: (move) => createBadge(move.paused ? "paused" : move.phase),
    Time: (move) => formatElapsed(move.started_at, move.finished_at),
    Pause: formatWritePause,
  });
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
    createElement("h2", {}, `Move of ${move.tenant}`, createBadge(move.phase)),
    move.error && createNotice("bad", move.error),
    createFields({
      ID: move.id,
      Source: createLink("show-server", region, move.source),
      Target: createLink("show-server", region, move.target),
      Strategy: move.strategy,
      Size: `${formatCount(move.file_count, "file")}, ${formatBytes(move.size_bytes)}`,
      "Write pause": formatWritePause(move),
      Operation: move.operation_id,
      Started: formatTime(move.started_at),
    }),
    createElement("ol", { class: "timeline", "aria-label": "Timeline" }, steps),
    move.phase === "copying" && createButton("cancel-move", region, id, {}, "Cancel…"),
  ];
}
