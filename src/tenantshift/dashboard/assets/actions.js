// Changes to the fleet. Each shows a preview, and is sent only when the user confirms it.

import { callApi } from "./api.js";
import { createNote, createNotice, createTable } from "./components.js";
import { createElement, getElement, renderInto } from "./dom.js";
import { formatBytes, formatCount, formatInteger, sumField } from "./format.js";
import {
  describeOperation, fetchOperation, isOpen, listOperationServers, listOperations,
} from "./operations.js";
import { findRegion } from "./regions.js";

const createParagraph = (text) => createElement("p", {}, text);

async function confirmAction({ title, loadPreview, sendRequest }) {
  const dialog = getElement("confirmation");
  const button = getElement("confirm");
  const heading = () => createElement("h2", {}, `${title}?`);
  const submit = async () => {
    try {
      await sendRequest();
      dialog.close();
    } catch (error) {
      renderInto("confirmation-error", error.message);
    }
  };
  Object.assign(button, { textContent: title, disabled: true, onclick: submit });
  renderInto("confirmation-content", heading(), createNote("Loading the preview…"));
  renderInto("confirmation-error");
  dialog.showModal();
  try {
    const preview = await loadPreview();
    if (button.onclick !== submit) return; // The dialog now belongs to another action.
    renderInto("confirmation-content", heading(), preview);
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
  const others = listOperationServers(part).filter((server) => server !== name);
  const subject = `${describeOperation(operation)} (${operation.id})`;
  if (part.kind === "rebuild" && ["draining", "converting"].includes(part.server_steps[name])) {
    const unfinished = Object.keys(part.server_steps).filter((server) => part.server_steps[server] !== "done");
    return `This cancels ${subject} in region ${part.region}. Not rebuilt yet: ${unfinished.join(", ")}.`;
  }
  if (part.kind !== "drain" || !part.spec.servers.includes(name)) return null;
  return others.length ? `${subject} continues only for ${others.join(", ")}.` : `This cancels ${subject}.`;
}

export const uncordonServer = (region, name) =>
  confirmAction({
    title: `Uncordon ${name}`,
    loadPreview: async () => {
      findRegion(region).operations = await callApi(region, "operations");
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
    operationEffect: "Running moves finish, and no others start.",
    moveEffect: "The copy stops, and the tenant keeps working on its source.",
  },
  resume: {
    title: "Resume",
    operationEffect: "The remaining moves start as slots allow.",
    moveEffect: "The copy continues.",
  },
  cancel: {
    title: "Cancel",
    operationEffect: "No more moves start. Moved tenants do not move back.",
    moveEffect: "The tenant stays on its source, unless the cutover has happened.",
  },
};

export const controlMove = (verb, region, id) =>
  confirmAction({
    title: `${CONTROLS[verb].title} move`,
    loadPreview: async () => {
      const { tenant, source, target } = await callApi(region, `moves/${id}`);
      return createParagraph(`${tenant}, from ${source} to ${target}. ${CONTROLS[verb].moveEffect}`);
    },
    sendRequest: async () => {
      const { phase } = await callApi(region, `moves/${id}/${verb}`, "POST");
      const expectedPhases = verb === "cancel" ? ["aborted", "rolled_back"] : ["copying"];
      if (!expectedPhases.includes(phase)) throw new Error(`Too late: the move is already in the phase ${phase}.`);
    },
  });

function createControlPreview(verb, operation) {
  const converting = operation.parts.flatMap(({ server_steps }) =>
    Object.keys(server_steps).filter((name) => server_steps[name] === "converting"),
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
    createParagraph(CONTROLS[verb].operationEffect),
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
    loadPreview: async () => createControlPreview(verb, (operation = await fetchOperation(id))),
    sendRequest: () => sendControlRequests(verb, operation),
  });
}
