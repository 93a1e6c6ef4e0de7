// Changes to the fleet. Each shows a preview, and is sent only when the user confirms it.

import { callApi } from "./api.js";
import { createNote, createNotice, createTable } from "./components.js";
import { createElement, getElement, renderInto } from "./dom.js";
import { formatBytes, formatCount, formatInteger, sumField } from "./format.js";
import {
  describeOperation, fetchOperation, getServerState, isOpen, listOperations, wasUncordoned,
} from "./operations.js";
import { findRegion, refreshRegion } from "./regions.js";

const createParagraph = (text) => createElement("p", {}, text);

const listWarnings = (preview) =>
  [...createElement("div", {}, preview).querySelectorAll(".notice")].map((notice) => notice.textContent);

/** With `checksAgain`, a click sends nothing if the preview has gained a warning since it was shown. */
async function confirmAction({ title, loadPreview, sendRequest, checksAgain = false }) {
  const dialog = getElement("confirmation");
  const button = getElement("confirm");
  const heading = () => createElement("h2", {}, `${title}?`);
  let shownWarnings = [];
  const showPreview = (preview) => {
    shownWarnings = listWarnings(preview);
    renderInto("confirmation-content", heading(), preview);
  };
  // A sent request cannot be taken back, so the dialog stays until it shows the outcome.
  const setSending = (isSending) => {
    button.disabled = getElement("back").disabled = isSending;
    dialog.setAttribute("closedby", isSending ? "none" : "closerequest");
  };
  const submit = async () => {
    setSending(true);
    renderInto("confirmation-error");
    try {
      const preview = checksAgain && (await loadPreview());
      if (listWarnings(preview).some((warning) => !shownWarnings.includes(warning))) {
        showPreview(preview);
        throw new Error("The fleet has changed, so nothing was sent. Read the new preview, and confirm again.");
      }
      await sendRequest();
      if (button.onclick === submit) dialog.close();
    } catch (error) {
      if (button.onclick === submit) renderInto("confirmation-error", error.message);
    } finally {
      if (button.onclick === submit) setSending(false);
    }
  };
  setSending(false);
  Object.assign(button, { textContent: title, disabled: true, onclick: submit });
  renderInto("confirmation-content", heading(), createNote("Loading the preview…"));
  renderInto("confirmation-error");
  dialog.showModal();
  try {
    const preview = await loadPreview();
    if (button.onclick !== submit) return; // The dialog now belongs to another action.
    showPreview(preview);
    button.disabled = false;
  } catch (error) {
    if (button.onclick === submit) renderInto("confirmation-error", error.message);
  }
}

export function drainServer(region, name) {
  const spec = { kind: "drain", servers: [name] };
  // One ID for the dialog, so that a repeated click starts no second operation.
  const id = `drain-${Math.random().toString(16).slice(2, 12)}`;
  return confirmAction({
    title: `Drain ${name}`,
    checksAgain: true,
    loadPreview: () => loadDrainPreview(region, name, spec),
    sendRequest: () => callApi(region, `operations/${id}`, "PUT", spec),
  });
}

async function loadDrainPreview(region, name, spec) {
  const [server, view] = await Promise.all([callApi(region, `servers/${name}`), callApi(region, "region")]);
  const tenants = formatCount(server.tenant_count, "tenant");
  return [
    typeof view.moves_paused_reason === "string" &&
      createNotice("warning", `Moves in region ${region} are paused, so the drain will wait.`),
    server.healthy
      ? createPlanPreview(await callApi(region, "preview", "POST", spec))
      : createNotice("warning", `${name} does not answer, so the plan for its ${tenants} is unknown. The drain will wait.`),
  ];
}

function createPlanPreview({ moves, blocked_reason }) {
  const files = formatCount(sumField(moves, "file_count"), "file");
  const size = formatBytes(sumField(moves, "size_bytes"));
  const movesByTarget = [...Map.groupBy(moves, (move) => move.target)];
  return [
    createParagraph(`The plan has ${formatCount(moves.length, "move")} of ${files} and ${size}.`),
    blocked_reason && createNotice("warning", `The drain cannot finish yet: ${blocked_reason}`),
    moves.length > 0 &&
      createTable(movesByTarget, {
        Target: ([target]) => target,
        Tenants: ([, group]) => formatInteger(group.length),
        Files: ([, group]) => formatInteger(sumField(group, "file_count")),
        Size: ([, group]) => formatBytes(sumField(group, "size_bytes")),
      }),
  ];
}

/** Describes what uncordoning `name` does to one open operation, if anything. */
function describeUncordonEffect(operation, part, name) {
  const subject = `${describeOperation(operation)} (${operation.id})`;
  const cancellation = part.state === "paused" ? `Once it is resumed, this cancels ${subject}` : `This cancels ${subject}`;
  if (part.kind === "rebuild" && ["draining", "converting"].includes(part.server_steps[name])) {
    const unfinished = Object.keys(part.server_steps).filter((server) => part.server_steps[server] !== "done");
    return `${cancellation} in region ${part.region}. Not rebuilt yet: ${unfinished.join(", ")}.`;
  }
  if (part.kind !== "drain" || !part.spec.servers.includes(name)) return null;
  const others = part.spec.servers.filter((server) => server !== name && getServerState(part, server) === "draining");
  return others.length ? `${subject} continues only for ${others.join(", ")}.` : `${cancellation}.`;
}

export const uncordonServer = (region, name) =>
  confirmAction({
    title: `Uncordon ${name}`,
    checksAgain: true,
    loadPreview: async () => {
      await refreshRegion(findRegion(region));
      const effects = listOperations().flatMap((operation) =>
        operation.parts
          .filter((part) => part.region === region && isOpen(part))
          .map((part) => describeUncordonEffect(operation, part, name)),
      );
      return [
        createParagraph("It accepts tenants again."),
        effects.filter(Boolean).map((effect) => createNotice("warning", effect)),
      ];
    },
    sendRequest: () => callApi(region, "uncordon", "POST", { servers: [name] }),
  });

const CONTROLS = {
  pause: {
    title: "Pause",
    operationEffect: "Running moves and conversions finish, and no others start.",
    moveEffect: "The copy continues, but the cutover waits for Resume. The tenant keeps working on its source.",
  },
  resume: {
    title: "Resume",
    operationEffect: "The remaining moves start as slots allow.",
    effectsByKind: { rebuild: "The remaining servers are drained and converted, which erases them." },
    moveEffect: "The cutover follows when the copy has caught up.",
  },
  cancel: {
    title: "Cancel",
    operationEffect: "No more moves start, and those before their cutover roll back. Moved tenants do not move back.",
    effectsByKind: {
      drain: "Its servers stay cordoned or drained until you uncordon them.",
      rebuild: "A running conversion finishes, and its server is not refilled. The other servers return to their earlier state.",
    },
    moveEffect: "The move rolls back, unless the cutover has happened.",
  },
};

export const controlMove = (verb, region, id) =>
  confirmAction({
    title: `${CONTROLS[verb].title} move`,
    loadPreview: async () => {
      const { tenant, source, target, operation_id } = await callApi(region, `moves/${id}`);
      const operation = verb === "cancel" && operation_id && (await callApi(region, `operations/${operation_id}`));
      return [
        createParagraph(`${tenant}, from ${source} to ${target}. ${CONTROLS[verb].moveEffect}`),
        operation && operation.kind !== "move" && isOpen(operation) &&
          createNotice("warning", `The ${operation.kind} ${operation.id} can move ${tenant} again. To prevent that, pause or cancel it.`),
      ];
    },
    sendRequest: async () => {
      const { phase } = await callApi(region, `moves/${id}/${verb}`, "POST");
      const expectedPhases = ["copying", "staged", ...(verb === "cancel" ? ["aborted", "rolled_back"] : [])];
      if (!expectedPhases.includes(phase)) throw new Error(`Too late: the move is already in the phase ${phase}.`);
    },
  });

function createControlPreview(verb, operation) {
  const converting = operation.parts.flatMap(({ server_steps }) =>
    Object.keys(server_steps).filter((name) => server_steps[name] === "converting"),
  );
  const uncordoned = operation.parts.filter(isOpen).flatMap((part) =>
    Object.keys(part.server_steps).filter((name) => part.server_steps[name] === "draining" && wasUncordoned(part, name)),
  );
  return [
    createParagraph(`${describeOperation(operation)} (${operation.id})`),
    createTable(operation.parts, {
      Region: (part) => part.region,
      State: (part) => part.state,
      Moved: (part) => formatInteger(part.succeeded_move_count),
      Running: (part) => formatInteger(part.running_move_count),
      Total: (part) => formatInteger(part.total_move_count),
    }),
    createParagraph([CONTROLS[verb].operationEffect, " ", CONTROLS[verb].effectsByKind?.[operation.kind]]),
    operation.parts.map((part) => part.state !== "paused" && part.blocked_reason && createNotice("warning", part.blocked_reason)),
    verb === "cancel" &&
      operation.id.startsWith("auto-") &&
      createNotice("warning", "The rebalancer soon starts another one. To stop all moves, run `tenantshift region pause`."),
    verb === "resume" &&
      uncordoned.length > 0 &&
      createNotice("warning", `${uncordoned.join(", ")} was uncordoned, so this cancels the rebuild of its region instead.`),
    operation.missingPartCount > 0 &&
      createNotice("bad", `It also runs in ${formatCount(operation.missingPartCount, "unavailable region")}, where nothing changes.`),
    verb === "cancel" &&
      converting.length > 0 &&
      createNotice(
        "warning",
        `If its conversion fails, ${converting.join(", ")} stays empty and sealed. Next step: ` +
          `correct the hook, and run \`tenantshift rebuild ${converting.join(" ")}\`.`,
      ),
  ];
}

/** Sends `verb` to every region of the operation, and rejects unless each of them applied it. */
async function sendControlRequests(verb, { id, parts }) {
  const replies = await Promise.allSettled(
    parts.map((part) => callApi(part.region, `operations/${id}/${verb}`, "POST")),
  );
  const failures = replies.flatMap(({ reason }, index) => (reason ? `Region ${parts[index].region}: ${reason.message}` : []));
  if (failures.length) throw new Error(failures.join(" "));
  const isApplied = ({ value }) => isOpen(value) || (verb === "cancel" && value.state === "cancelled");
  if (!replies.some(isApplied)) throw new Error(`Already finished: it ${replies[0].value.state}.`);
}

export function controlOperation(verb, id) {
  let operation;
  return confirmAction({
    title: `${CONTROLS[verb].title} operation`,
    checksAgain: true,
    loadPreview: async () => {
      operation = await fetchOperation(id);
      if (verb === "resume") await Promise.all(operation.parts.map((part) => refreshRegion(findRegion(part.region))));
      return createControlPreview(verb, operation);
    },
    sendRequest: () => sendControlRequests(verb, operation),
  });
}
