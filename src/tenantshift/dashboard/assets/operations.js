// The list of operations, and the details of one. An operation has one part in each of its regions.

import { callApi } from "./api.js";
import {
  createBadge, createBar, createChangeButton, createFields, createLink, createMoreButton, createNote,
  createNotice, getTone,
} from "./components.js";
import { createElement } from "./dom.js";
import {
  formatCount, formatElapsed, formatInteger, formatLabels, formatTime, sumField,
} from "./format.js";
import { countParts, findRegion, isCurrent, listItems } from "./regions.js";

const STATES_BY_URGENCY = ["blocked", "running", "paused", "failed", "cancelled", "succeeded"];
const MAX_NAMED_SERVERS = 3;
const MAX_TIMELINE_SERVERS = 200;

export const isOpen = ({ state }) => ["running", "blocked", "paused"].includes(state);

const findLatestTime = (parts, field) =>
  parts.map((part) => part[field]).filter(Boolean).sort().at(-1);

/** Fewer known parts than the ID names leave the state unknown. */
function mergeParts(parts) {
  const [{ id, kind, created_at }] = parts;
  const missingPartCount = countParts(id) - parts.length;
  const isKnown = missingPartCount <= 0 && parts.every((part) => !isOpen(part) || isCurrent(findRegion(part.region)));
  const state = STATES_BY_URGENCY.find((name) => parts.some((part) => part.state === name));
  const counts = ["total", "succeeded", "running", "staged", "rolled_back"].map((name) => [
    name,
    sumField(parts, `${name}_move_count`),
  ]);
  return { id, kind, created_at, parts, state, isKnown, missingPartCount, counts: Object.fromEntries(counts) };
}

export const listOperations = () =>
  [...Map.groupBy(listItems((region) => region.operations), (part) => part.id).values()].map(mergeParts);

/** Reads the operation's parts again. Rejects if none of their regions answers. */
export async function fetchOperation(id, regionNames = []) {
  const known = listOperations().find((operation) => operation.id === id);
  const names = new Set([...regionNames, ...(known?.parts ?? []).map((part) => part.region)]);
  const fetchPart = (region) =>
    callApi(region, `operations/${id}`).catch((error) => {
      throw new Error(`Region ${region}: ${error.message}`);
    });
  const replies = await Promise.allSettled([...names].map(fetchPart));
  const parts = replies.flatMap(({ value }) => (value ? { ...value, id } : []));
  if (!parts.length) throw replies[0].reason;
  return mergeParts(parts);
}

export const getServerState = (part, name) =>
  findRegion(part.region).servers.find((server) => server.name === name)?.state;

/** A server that is cordoned again after its uncordon does not return to the operation. */
export const wasUncordoned = (part, name) => ["active", "cordoned"].includes(getServerState(part, name));

/** An open drain no longer covers a server that was uncordoned. */
function listOperationServers(part) {
  if (part.kind === "rebuild") return Object.keys(part.server_steps);
  const names = part.spec.servers ?? [];
  return part.kind === "drain" && isOpen(part) ? names.filter((name) => !wasUncordoned(part, name)) : names;
}

export function describeOperation({ kind, parts }) {
  const [{ spec }] = parts;
  if (kind === "move") return `move ${spec.tenant} to ${spec.target}`;
  const subject = formatServers(parts.flatMap(listOperationServers));
  return `${kind} ${formatLabels(spec.selector ?? {}) || subject || parts.map((part) => part.region).join(", ")}`;
}

export function createOperationList(rowLimit) {
  const operations = listOperations();
  if (!operations.length) return createNote("No operations are known. Select a server to drain it.");
  operations.sort((a, b) => isOpen(b) - isOpen(a) || Date.parse(b.created_at) - Date.parse(a.created_at));
  return [
    operations.slice(0, rowLimit).map(createOperationCard),
    createMoreButton("operations", operations.length - rowLimit),
  ];
}

const createStateBadge = (operation) => createBadge(operation.isKnown ? operation.state : "unknown");

function createControls(operation) {
  const createControl = (verb, text) => createChangeButton(`${verb}-operation`, "", operation.id, {}, text);
  const openParts = operation.parts.filter(isOpen);
  return createElement(
    "div",
    { class: "buttons" },
    openParts.some((part) => part.state === "paused") && createControl("resume", "Resume…"),
    openParts.some((part) => part.state !== "paused") && createControl("pause", "Pause…"),
    openParts.length > 0 && createControl("cancel", "Cancel…"),
  );
}

const formatServers = (names) => (names.length > MAX_NAMED_SERVERS ? formatCount(names.length, "server") : names.join(", "));

const describeStagings = ({ staging_phases }) =>
  [...Map.groupBy(Object.keys(staging_phases), (name) => staging_phases[name])].map(
    ([phase, names]) => `Staging on ${formatServers(names)}: ${phase.replaceAll("_", " ")}`,
  );

function createProgress(operation) {
  const { counts, parts } = operation;
  const describePart = (part, text) => (parts.length > 1 ? `${part.region}: ${text}` : text);
  return [
    isOpen(operation) && createBar(counts.succeeded, counts.running + counts.staged, counts.total),
    createNote(describeProgress(operation)),
    parts.map((part) => [
      isOpen(part) && describeStagings(part).map((text) => createNote(describePart(part, text))),
      part.bottleneck && createNote(describePart(part, `Bottleneck: ${part.bottleneck}`)),
      part.blocked_reason &&
        createNotice(part.state === "failed" ? "bad" : "warning", describePart(part, part.blocked_reason)),
    ]),
  ];
}

function createOperationCard(operation) {
  const { id, parts } = operation;
  const title = createLink("show-operation", parts[0].region, id, describeOperation(operation));
  return createElement(
    "article",
    { "data-key": id },
    createElement("header", {}, createElement("h3", {}, title), createStateBadge(operation), createControls(operation)),
    createProgress(operation),
    createNote(`${id} in ${parts.map((part) => part.region).join(", ")}`),
  );
}

function describeProgress(operation) {
  const { counts, parts } = operation;
  const steps = parts.flatMap((part) => Object.values(part.server_steps));
  const doneCount = steps.filter((step) => step === "done").length;
  const estimate = operation.isKnown && findLatestTime(parts, "estimated_finish_at");
  const finishedAt = !isOpen(operation) && findLatestTime(parts, "finished_at");
  return [
    steps.length && `${doneCount} of ${formatCount(steps.length, "server")} done`,
    `${formatInteger(counts.succeeded)} of ${formatCount(counts.total, "move")}`,
    counts.running && `${counts.running} running`,
    counts.staged && `${formatInteger(counts.staged)} staged`,
    counts.rolled_back && `${counts.rolled_back} rolled back`,
    estimate && `finishes at ${formatTime(estimate)}, in ${formatElapsed(null, estimate)}`,
    finishedAt && `took ${formatElapsed(operation.created_at, finishedAt)}, until ${formatTime(finishedAt)}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

/** One row for each server, with a segment for each of its steps. */
function createCampaignTimeline(operation) {
  const start = Date.parse(operation.created_at);
  const end = isOpen(operation) ? Date.now() : Date.parse(findLatestTime(operation.parts, "finished_at"));
  const toPercent = (time) => `${((100 * (time - start)) / Math.max(end - start, 1)).toFixed(1)}%`;
  const createSegments = (entries) =>
    entries.map(({ time, event }, index) => {
      const until = entries[index + 1] ? Date.parse(entries[index + 1].time) : end;
      return createElement("span", {
        class: getTone(event),
        title: `${event} from ${formatTime(time)}`,
        style: `left: ${toPercent(Date.parse(time))}; right: calc(100% - ${toPercent(until)})`,
      });
    });
  const describeStep = (state, step) =>
    !isOpen({ state }) && ["draining", "filling", "checking"].includes(step) ? `stopped ${step}` : step;
  const rows = operation.parts.flatMap(({ region, state, server_steps, server_timelines }) =>
    Object.entries(server_steps).map(([name, step]) =>
      createElement(
        "li",
        { "data-key": `${region}/${name}` },
        createLink("show-server", region, name),
        createElement("div", {}, createSegments(server_timelines[name] ?? [])),
        createBadge(describeStep(state, step)),
      ),
    ),
  );
  const omittedCount = rows.length - MAX_TIMELINE_SERVERS;
  return [
    rows.length > 0 &&
      createElement("ol", { class: "campaign", "aria-label": "Campaign" }, rows.slice(0, MAX_TIMELINE_SERVERS)),
    omittedCount > 0 && createNote(`${formatCount(omittedCount, "later server")}: see \`tenantshift show\`.`),
  ];
}

export async function loadOperationDetails(region, id) {
  const operation = await fetchOperation(id, [region]);
  return [
    createElement("h2", {}, describeOperation(operation), createStateBadge(operation)),
    createFields({
      ID: id,
      Regions: operation.parts.map((part) => `${part.region} (${part.state})`).join(", "),
      Started: formatTime(operation.created_at),
    }),
    createProgress(operation),
    createControls(operation),
    createCampaignTimeline(operation),
  ];
}
