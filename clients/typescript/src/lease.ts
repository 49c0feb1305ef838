import { inspect } from "node:util";
import { requireExact } from "./json.js";
import { Payload, toPayload } from "./values.js";

/** A ticket ends with its lease, in milliseconds. The top bit of its middle part says that the last lease ran out. */
const TICKET = /^\d+-[0-9a-f]+-(\d{1,18})$/;
const LAPSED = /^\d+-[89a-f]/;
/** Two renewals in a row may be late. */
const RENEWALS_PER_LEASE = 3;
/** Node would run a longer timer at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;
const MAX_ERROR_CHARACTERS = 4096;
/** The cluster refuses a longer delay. */
const MAX_RETRY_MS = 3650 * 24 * 3_600_000;

/** One attempt at a job. */
export interface Job<Value = unknown> {
  /** Names this attempt, and no other in the cluster. */
  readonly ticket: string;
  /** Counts from 1. */
  readonly attempt: number;
  /** What was put, as `Payload.parse` reads it. So it throws for an integer that a number cannot hold. */
  readonly value: Value;
  /** All that `work` gave, exactly. */
  readonly item: Payload;
  /** Aborts when a renewal finds that the job has been cancelled. Its result then counts for nothing. */
  readonly signal: AbortSignal;
}

/** A handler throws this to fail an attempt and postpone the next, and with it the job's key. */
export class RetryLater extends Error {
  override readonly name = "RetryLater";

  constructor(
    message: string,
    readonly delayMs: number,
  ) {
    super(message);
    if (!(delayMs >= 0 && delayMs < Infinity))
      throw new RangeError(`the delay must be a number from 0, not ${delayMs}`);
  }
}

/** A job that a worker holds. It reads the JSON that `work` gives, and writes what `result` takes. */
export class Lease {
  private constructor(
    readonly job: Job,
    readonly renewalMs: number,
    readonly cancelling: AbortController,
  ) {}

  /** Undefined if the item is no job. */
  static of(item: Payload): Lease | undefined {
    try {
      const { ticket, attempt, job } = JSON.parse(item.text()) as { ticket: string; attempt: number; job: unknown };
      const leaseMs = TICKET.exec(ticket)?.[1];
      if (leaseMs === undefined || job === undefined) return undefined;
      const renewalMs = Math.min(MAX_TIMER_MS, Number(leaseMs) / RENEWALS_PER_LEASE);
      const cancelling = new AbortController();
      let isExact = false;
      const given: Job = {
        ticket,
        attempt,
        item,
        signal: cancelling.signal,
        get value() {
          if (!isExact) requireExact(item.text());
          isExact = true;
          return job;
        },
      };
      return new Lease(given, renewalMs, cancelling);
    } catch {
      return undefined;
    }
  }

  /** Whether it may have killed its last worker. */
  get lapsed(): boolean {
    return LAPSED.test(this.job.ticket);
  }

  /** With a lease of 0 in it, a ticket renews a retry without making it count. */
  renewal(): Payload {
    const { ticket, attempt } = this.job;
    return toPayload({ ticket: attempt === 1 ? ticket : ticket.replace(/\d+$/, "0"), extend: true });
  }

  /** From then on the attempt counts, even if nothing more is heard of it. */
  confirmation(): Payload {
    return toPayload({ ticket: this.job.ticket, extend: true });
  }

  /** Throws if the cluster would not take the value. */
  success(value: unknown): Payload {
    if (!(value instanceof Payload)) return toPayload({ ticket: this.job.ticket, value: value ?? null });
    if (value.opaque) throw new TypeError("the handler's result must be JSON");
    JSON.parse(value.text());
    return toPayload(Payload.json(`{"ticket":"${this.job.ticket}","value":${value.text()}}`));
  }

  /** Throws nothing, whatever the error's own methods do. */
  failure(error: unknown): Payload {
    try {
      if (error instanceof RetryLater) return this.error(error.message, error.delayMs);
      return this.error(error instanceof Error || typeof error === "string" ? String(error) : inspect(error));
    } catch {
      return this.error("the handler threw something that cannot be printed");
    }
  }

  error(message: string, retryMs = 0): Payload {
    return toPayload({
      ticket: this.job.ticket,
      error: message.slice(0, MAX_ERROR_CHARACTERS).toWellFormed(),
      retryMs: Math.min(Math.ceil(retryMs), MAX_RETRY_MS),
    });
  }
}
