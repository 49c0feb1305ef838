// Everything from the cluster enters the page through here, and only ever as a text node.

/** @typedef {Node | string | null | false} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function make(tag, className = "", ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

/**
 * @param {string} className
 * @param {() => void} onClick
 * @param {Child[]} children
 */
export function button(className, onClick, ...children) {
  const element = make("button", className, ...children);
  element.addEventListener("click", onClick);
  return element;
}

/**
 * Gives an element new children, but keeps those that are the same, so that a refresh takes no focus, selection or
 * half-made click away.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function show(parent, children) {
  const focused = document.activeElement;
  const focusedKey = focused?.parentElement === parent ? focused.getAttribute("data-key") : null;
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) {
      parent.append(child);
    } else if (old.tagName !== child.tagName || old.getAttribute("data-key") !== child.getAttribute("data-key")) {
      old.replaceWith(child);
    } else if (!old.isEqualNode(child)) {
      old.className = child.className;
      if (child.children.length > 0 && child.children.length === child.childNodes.length) {
        show(old, [...child.children]);
      } else {
        old.replaceChildren(...child.childNodes);
      }
    }
  });
  for (const stale of [...parent.childNodes].filter((node) => !(node instanceof Element))) {
    stale.remove();
  }
  while (parent.children.length > children.length) {
    parent.lastElementChild?.remove();
  }
  // A row that has moved is a new element.
  if (focusedKey !== null && !focused?.isConnected) {
    const moved = [...parent.children].find((child) => child.getAttribute("data-key") === focusedKey);
    if (moved instanceof HTMLElement) moved.focus({ preventScroll: true });
  }
}

/**
 * Tells {@link show} that an element with another key cannot stand in for this one. Give one to whatever has a
 * listener, a link or a style.
 * @template {HTMLElement} T
 * @param {string} key
 * @param {T} element
 */
export function keyed(key, element) {
  element.dataset.key = key;
  return element;
}

/** @param {number} share from 0 to 1 */
export function bar(share) {
  const level = make("span", share >= 1 ? "level full" : "level");
  const percent = share > 0 ? Math.max(3, Math.round(100 * share)) : 0;
  level.style.width = `${percent}%`;
  return make("span", "bar", keyed(String(percent), level));
}

/** @param {string} colour */
export function swatch(colour) {
  const dot = make("span", "swatch");
  dot.style.background = colour;
  return keyed(colour, dot);
}

/** @param {number} value */
export function figure(value) {
  return Math.round(value).toLocaleString("en");
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function counted(count, noun) {
  return `${figure(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export const byName = new Intl.Collator("en", { numeric: true }).compare;

/** @type {Map<string, number>} how many rows the user has asked for, by the list's name */
const lengthened = new Map();

/**
 * @param {string} list
 * @param {number} atFirst
 */
export function rowLimit(list, atFirst) {
  return lengthened.get(list) ?? atFirst;
}

export function shortenLists() {
  lengthened.clear();
}

/**
 * Doubles a list's {@link rowLimit}, which shows at its next refresh.
 * @param {string} list
 * @param {number} shown
 * @param {number} hidden
 */
export function moreButton(list, shown, hidden) {
  const lengthen = () => {
    lengthened.set(list, 2 * shown);
    more.textContent = "Asking…";
  };
  const more = button("quiet more", lengthen, `and ${figure(hidden)} more`);
  return keyed(`${list} after ${shown}`, more);
}

/**
 * The first of many rows, so that a page stays quick however large the cluster.
 * @template T
 * @param {string} list names it among those of the page
 * @param {T[]} items
 * @param {number} atFirst
 * @param {(item: T) => HTMLElement} row
 */
export function firstRows(list, items, atFirst, row) {
  const limit = rowLimit(list, atFirst);
  const rows = items.slice(0, limit).map(row);
  return items.length > limit ? [...rows, moreButton(list, limit, items.length - limit)] : rows;
}

/**
 * @param {HTMLElement[]} rows those that a search has left
 * @param {string} sought
 */
export function orNoMatch(rows, sought) {
  return rows.length === 0 && sought !== "" ? [make("p", "quiet", "No name matches.")] : rows;
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function find(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the page has no #${id}`);
  }
  return element;
}
