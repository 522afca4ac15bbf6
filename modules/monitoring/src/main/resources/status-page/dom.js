// All content is created as elements and text nodes, never parsed from markup, so a node's name cannot inject any.

/**
 * @param {string} tagName
 * @param {Partial<Pick<HTMLElement, "className" | "title" | "id">>} properties
 * @param {...(Node | string)} children
 */
export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @param {string} color */
export function createSwatch(color) {
  const swatch = createElement("i", {});
  swatch.style.background = color;
  return swatch;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`The page has no element with id=${id}`);
  }
  return element;
}
