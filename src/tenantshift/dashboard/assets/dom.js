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

/** Changes only the nodes that differ, so focus, selection and clicks survive a refresh. */
export function renderInto(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, children));
}

function patchChildren(current, next) {
  const existingChildren = [...current.childNodes];
  const nextChildren = [...next.childNodes];
  for (const surplus of existingChildren.slice(nextChildren.length)) surplus.remove();
  nextChildren.forEach((child, index) => {
    const existing = existingChildren[index];
    if (!existing) current.append(child);
    else if (!existing.isEqualNode(child)) patchNode(existing, child);
  });
}

function patchNode(current, next) {
  if (current.nodeName !== next.nodeName || next instanceof Text) {
    current.replaceWith(next);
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
