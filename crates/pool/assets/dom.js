// The few building blocks of every page. Text only ever becomes text nodes, so no name or reason can inject markup.

import { byId } from "./api.js";

/** `element("a.muted", { href }, ...children)`; the properties may be left out. */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(node, children.shift());
  node.append(...children.flat().filter((child) => child != null));
  return node;
}

/** Replaces a node's children only if they differ, so that a refresh does not undo a selection or a click. */
export function show(node, ...children) {
  const next = element("div", ...children);
  if (next.innerHTML !== node.innerHTML) node.replaceChildren(...next.childNodes);
}

export const badge = (state) => element(`span.badge.${state}`, state.replace("_", " "));
export const notice = (tone, text) => element(`div.notice.${tone}`, text);
export const jobLink = (id, text = id) => element("a", { href: `#/jobs/${byId(encodeURIComponent(id))}` }, text);

export function tile(label, value, note, tone) {
  const figure = element(tone ? `div.value.${tone}` : "div.value", value);
  return element("div.card.tile", element("div.muted", label), figure, element("div.muted", note));
}

/** `columns` maps each heading to a function from a row to its cell. */
export function table(columns, rows, whenEmpty) {
  if (rows.length === 0) return element("p.muted", whenEmpty);
  const head = element(
    "tr",
    Object.keys(columns).map((heading) => element("th", heading)),
  );
  const body = rows.map((row) =>
    element(
      "tr",
      Object.values(columns).map((cell) => element("td", cell(row))),
    ),
  );
  return element("div.scroll", element("table", element("thead", head), element("tbody", body)));
}
