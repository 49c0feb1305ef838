/** Picks the partition of a put, by the hash that the manual gives. */

import { TidelockError } from "./errors.js";
import type { Payload } from "./values.js";
import { By, type Partitioning } from "./wire.js";

const STIR = 0x9e3779b1;
const TICKET = /^\d+-[0-9a-f]{13}([0-9a-f]{3})(?:-\d+)?$/;
const TICKET_BITS = 1023;

/** Node has a CRC of its own only from 20.15. */
const CRC_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  return crc;
});

const DOUBLE = Buffer.alloc(8);

export function keyHash(key: string | number): number {
  // The sum turns -0 into 0.
  if (typeof key === "number") DOUBLE.writeDoubleBE(key + 0);
  let crc = -1;
  for (const byte of typeof key === "number" ? DOUBLE : Buffer.from(key)) {
    crc = (crc >>> 8) ^ (CRC_TABLE[(crc ^ byte) & 0xff] as number);
  }
  return Math.imul(~crc, STIR) >>> 0;
}

/** The partition that NAME@INDEX/PORT names. Any other port counts as its own partition 0. */
export function indexIn(port: string): number {
  return Number(/^[^/@]+@(0|[1-9]\d{0,3})\//.exec(port)?.[1] ?? 0);
}

export function portIn(port: string, index: number): string {
  return port.replace("/", `@${index}/`);
}

export class Routing {
  readonly count: number;
  readonly byWriter: boolean;
  readonly #port: string;
  readonly #byTicket: boolean;
  readonly #names: string[];

  constructor(port: string, { count, by, field }: Partitioning) {
    this.count = count ?? 1;
    this.byWriter = (by ?? By.WRITER) === By.WRITER;
    this.#port = port;
    this.#byTicket = by === By.TICKET;
    this.#names = by === By.ITEM ? [] : this.#byTicket ? ["ticket"] : (field ?? "").split(".");
  }

  ofKey(key: string | number): number {
    return Math.floor((keyHash(key) * this.count) / 2 ** 32);
  }

  ofPut(payload: Payload): number {
    const key = this.#names.reduce(member, parse(payload));
    let lack = 'needs a "ticket" that work gave';
    if (this.#byTicket) {
      const bits = typeof key === "string" ? TICKET.exec(key)?.[1] : undefined;
      if (bits) return (Number.parseInt(bits, 16) & TICKET_BITS) % this.count;
    } else if (typeof key === "string" || typeof key === "number") {
      return this.ofKey(key);
    } else {
      const field = this.#names.join(".");
      lack = field ? `needs a string or a number at "${field}"` : "must be a string or a number";
    }
    throw new TidelockError("BAD_REQUEST", `not sent to ${this.#port}: the item ${lack}, which picks its partition`);
  }
}

function member(value: unknown, name: string): unknown {
  const isObject = typeof value === "object" && value !== null && !Array.isArray(value);
  return isObject && Object.hasOwn(value, name) ? (value as Record<string, unknown>)[name] : undefined;
}

function parse(payload: Payload): unknown {
  try {
    return payload.opaque ? undefined : JSON.parse(payload.text());
  } catch {
    return undefined;
  }
}
