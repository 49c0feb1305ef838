import { TidelockError } from "./errors.js";
import { fromJson, toJson } from "./json.js";

export const MAX_VALUE_BYTES = 2 << 20;

/** A value as it travels: a UTF-8 JSON text, or any bytes if `opaque`. It arrives as it was sent. */
export class Payload {
  /** The bytes are not copied, and must not change while their put is unanswered. */
  constructor(
    readonly bytes: Uint8Array,
    readonly opaque: boolean,
  ) {}

  /** A value that is JSON text already. */
  static json(text: string): Payload {
    if (!text.isWellFormed()) throw new TypeError("the text has half of a surrogate pair, which UTF-8 cannot hold");
    return new Payload(Buffer.from(text), false);
  }

  text(): string {
    return Buffer.from(this.bytes.buffer, this.bytes.byteOffset, this.bytes.length).toString();
  }

  /** Throws a `RangeError` if the value has an integer that a number cannot hold. */
  parse(): unknown {
    return fromJson(this.text());
  }
}

export function toPayload(value: unknown): Payload {
  const payload = value instanceof Payload ? value : encode(value);
  const size = payload.bytes.length;
  if (size > MAX_VALUE_BYTES) {
    throw new TidelockError("TOO_LARGE", `the value has ${size} bytes, and the limit is ${MAX_VALUE_BYTES}`);
  }
  return payload;
}

function encode(value: unknown): Payload {
  // A repeat must carry the same bytes, whatever the caller does to its array meanwhile.
  if (value instanceof Uint8Array) return new Payload(Buffer.from(value), true);
  return Payload.json(toJson(value));
}

interface Numbered {
  /** Its number at its partition, or 0 if it ended before it had one. */
  readonly seq: number;
  /** Where it happened. 0 at a connector without partitions, and for a take that every partition has refused. */
  readonly partition: number;
}

/** The step is saved. */
export interface Completed extends Numbered {
  readonly outcome: "completed";
  /** The step's id as HTTP and histories show it. */
  readonly stepId: string;
  /** Whether the step crossed a cut. */
  readonly negotiated: boolean;
}

/** A completed take. */
export interface Taken extends Completed {
  readonly item: Payload;
}

/** The operation did not happen and never will. */
export interface Refused extends Numbered {
  readonly outcome: "refused";
  readonly reason: string;
}

/** The timeout passed while the cluster could not be asked or the step was in doubt. It may yet complete. */
export interface Unknown extends Numbered {
  readonly outcome: "unknown";
  readonly reason: string;
}

export type Outcome = Completed | Refused | Unknown;
export type TakeOutcome = Taken | Refused | Unknown;
