// Changes to the fleet. Each shows a preview, and is sent only when the user confirms it.

import { callApi } from "./api.js";
import { createNote, createNotice, createTable } from "./components.js";
import { createElement, getElement, renderInto } from "./dom.js";
import { formatBytes, formatCount, formatInteger, sumField } from "./format.js";
import { describeOperation } from "./operations.js";

const createParagraph = (text) => createElement("p", {}, text);

async function confirmAction({ title, loadPreview, sendRequest }) {
  const dialog = getElement("confirmation");
  const button = getElement("confirm");
  const heading = () => createElement("h2", {}, `${title}?`);
  const submit = async () => {
    try {
      await sendRequest();
      dialog.close();
      getElement("details").close();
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
    renderInto("confirmation-error", error.message);
  }
}

export function drainServer(region, name) {
  const spec = { kind: "drain", servers: [name] };
  // One ID for the dialog, so that a repeated click starts no second operation.
  const id = `drain-${Math.random().toString(16).slice(2, 12)}`;
  return confirmAction({
    title: `Drain ${name}`,
    loadPreview: async () => createPlanPreview(await callApi(region, "preview", "POST", spec)),
    sendRequest: () => callApi(region, `operations/${id}`, "PUT", spec),
  });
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

export const uncordonServer = (region, name) =>
  confirmAction({
    title: `Uncordon ${name}`,
    loadPreview: () => createParagraph("It accepts tenants again, and its drain is cancelled."),
    sendRequest: () => callApi(region, "uncordon", "POST", { servers: [name] }),
  });

export const cancelMove = (region, id) =>
  confirmAction({
    title: "Cancel move",
    loadPreview: () => createParagraph("The tenant stays on its source, unless the cutover has happened."),
    sendRequest: () => callApi(region, `moves/${id}/cancel`, "POST"),
  });

const CONTROLS = {
  pause: { title: "Pause operation", effect: "Running moves finish, and no others start." },
  resume: { title: "Resume operation", effect: "The remaining moves start as slots allow." },
  cancel: { title: "Cancel operation", effect: "No more moves start. Moved tenants do not move back." },
};

export const controlOperation = (action, region, id) =>
  confirmAction({
    title: CONTROLS[action].title,
    loadPreview: async () => [
      createTable([await callApi(region, `operations/${id}`)], {
        Operation: describeOperation,
        Moved: (operation) => formatInteger(operation.succeeded_move_count),
        Running: (operation) => formatInteger(operation.running_move_count),
        Total: (operation) => formatInteger(operation.total_move_count),
      }),
      createParagraph(CONTROLS[action].effect),
    ],
    sendRequest: () => callApi(region, `operations/${id}/${action}`, "POST"),
  });
