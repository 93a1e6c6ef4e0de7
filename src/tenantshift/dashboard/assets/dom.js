// Builds and updates elements. Strings always become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);

const listChildren = (children) =>
  children.flat(Infinity).filter((child) => child || child === 0);

export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  element.append(...listChildren(children));
  return element;
}

function setAttribute(element, name, value) {
  // The content security policy forbids the style attribute, but allows the property.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/**
 * Changes only the nodes that differ, so focus, selection and clicks survive a refresh. An element
 * with `data-key` is only ever updated from one with that key, so a control keeps its subject.
 */
export function renderInto(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, children));
}

function patchChildren(current, next) {
  const getKey = (node) => node.dataset?.key ?? node.nodeName;
  const unmatched = Map.groupBy(current.childNodes, getKey);
  const children = [...next.childNodes].map((child) => {
    const existing = unmatched.get(getKey(child))?.shift();
    if (existing && !existing.isEqualNode(child)) patchNode(existing, child);
    return existing ?? child;
  });
  for (const surplus of [...unmatched.values()].flat()) surplus.remove();
  const focused = document.activeElement;
  let position = current.firstChild;
  for (const child of children) {
    if (child === position) position = position.nextSibling;
    else current.insertBefore(child, position);
  }
  if (focused !== document.activeElement) focused?.focus({ preventScroll: true }); // It was moved.
}

function patchNode(current, next) {
  if (next instanceof Text) {
    current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) setAttribute(current, name, value);
  }
  patchChildren(current, next);
}
