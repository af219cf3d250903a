// Builds and updates the page. Values enter it only as text nodes, never as markup.

export const findElement = (selector) => document.querySelector(selector);
export const formatCount = (count) => count?.toLocaleString("en") ?? "–";
export const formatSeconds = (milliseconds) => `${(milliseconds / 1000).toFixed(1)} s`;

const createFactory = (namespace) => (tag, attributes, ...children) => {
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
};
export const createElement = createFactory("http://www.w3.org/1999/xhtml");
export const createSvgElement = createFactory("http://www.w3.org/2000/svg");

export const shortenHash = (hash) => createElement("code", { title: hash }, hash.slice(0, 10));
export const createLink = (query, label) => createElement("a", { href: `#${query}` }, label);
export const linkBlock = (height) => createLink(height, formatCount(height));
export const linkPool = (id) => createLink(id, shortenHash(id));

/**
 * `columns` maps each heading to a function from an item to its cell. `getKey` identifies a row.
 * A narrow screen shows only `narrowHeadings`.
 */
export function createTable(items, getKey, columns, narrowHeadings = Object.keys(columns)) {
  const classes = Object.keys(columns).map((heading) => (items.length && !narrowHeadings.includes(heading) ? "detail" : ""));
  const createRow = (key, tag, cells) => createElement("tr", { "data-key": key }, ...cells.map((cell, index) => createElement(tag, { class: classes[index] }, cell)));
  const rows = items.map((item) => createRow(getKey(item), "td", Object.values(columns).map((getCell) => getCell(item) ?? "–")));
  return createElement("table", {}, createRow("", "th", items.length ? Object.keys(columns) : ["None"]), ...rows);
}

// A click is lost if its target moves between the press and the release.
let isPointerDown = false;
for (const type of ["pointerdown", "pointerup", "pointercancel", "pointermove"]) {
  addEventListener(type, (event) => (isPointerDown = event.buttons === 1));
}

/** Makes the children of `parent` equal `children`. Unchanged nodes stay, with their focus and selection. */
export function updateChildren(parent, children) {
  if (isPointerDown) return;
  const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const remaining = [...parent.childNodes];
  for (const child of children) {
    const index = remaining.findIndex((node) => getIdentity(node) === getIdentity(child));
    if (index < 0) {
      parent.insertBefore(child, remaining[0] ?? null);
    } else {
      for (const node of remaining.splice(0, index)) node.remove();
      updateNode(remaining.shift(), child);
    }
  }
  for (const node of remaining) node.remove();
}

function updateNode(node, target) {
  if (node.isEqualNode(target)) return;
  if (node instanceof Text) {
    node.data = target.data;
    return;
  }
  for (const { name, value } of target.attributes) node.setAttribute(name, value);
  updateChildren(node, [...target.childNodes]);
}

export const updateText = (selector, text) => updateChildren(findElement(selector), [new Text(text)]);
