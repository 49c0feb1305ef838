// Pages through a log's items.

import { call } from "./api.js";
import { button, keyed, make } from "./dom.js";

const ITEMS_IN_A_PAGE = 20;

/** The place in one log that is shown. An item never changes, so those of the page are read only once. */
export class LogPages {
  #from = 0;
  /** @type {LogStatus} */
  #log = { oldest: 0, next: 0, subscribers: 0, slowest: [] };
  /** @type {Map<number, HTMLElement[]>} by offset */
  #rows = new Map();

  /**
   * @param {string} connector
   * @param {string} buffer
   * @param {(item: Item) => HTMLElement[]} rowsOf
   * @param {() => void} onTurn
   */
  constructor(connector, buffer, rowsOf, onTurn) {
    this.connector = connector;
    this.buffer = buffer;
    this.rowsOf = rowsOf;
    this.onTurn = onTurn;
  }

  /** @param {LogStatus} log */
  async show(log) {
    if (log.next < this.#log.next) {
      // It is another log of that name.
      this.#rows.clear();
      this.#from = 0;
    }
    this.#log = log;
    const from = this.#first();
    const end = Math.min(log.next, from + ITEMS_IN_A_PAGE);
    this.#rows = new Map([...this.#rows].filter(([offset]) => offset >= from && offset < end));
    const page = [];
    for (let offset = from; offset < end; offset++) {
      if (!this.#rows.has(offset)) await this.#read(offset, end);
      const rows = this.#rows.get(offset) ?? [make("p", "quiet more", `Offset ${offset} cannot be shown now.`)];
      page.push(...rows.map((row) => /** @type {HTMLElement} */ (row.cloneNode(true))));
    }
    return [this.#buttons(), ...page];
  }

  /**
   * An answer ends at about a megabyte, and begins later if the log has dropped items meanwhile.
   * @param {number} from
   * @param {number} end
   */
  async #read(from, end) {
    const { connector } = this;
    const { buffers } = await call("inspect", { connector, limit: end - from, asText: true, key: `${from}` });
    for (const item of buffers.find((buffer) => buffer.name === this.buffer)?.items ?? []) {
      this.#rows.set(Number(/^\{"offset":(\d+)/.exec(item.value)?.[1]), this.rowsOf(item));
    }
  }

  #first() {
    return Math.max(this.#log.oldest, this.#from);
  }

  /** Each click counts, also before its page has come. */
  #buttons() {
    /** @type {(label: string, offset: () => number) => HTMLElement} */
    const turn = (label, offset) => {
      const onClick = () => {
        this.#from = Math.max(0, offset());
        this.onTurn();
      };
      return keyed(label, button("", onClick, label));
    };
    return make(
      "div",
      "row",
      turn("Oldest", () => 0),
      turn("Earlier", () => this.#first() - ITEMS_IN_A_PAGE),
      turn("Later", () => Math.min(this.#first() + ITEMS_IN_A_PAGE, this.#log.next - 1)),
      turn("Newest", () => this.#log.next - ITEMS_IN_A_PAGE),
    );
  }
}
