import { TidelockError } from "./errors.js";
import type { Call, Servers } from "./servers.js";
import { type Open, type Request, type Response, toNumber } from "./wire.js";

/** The leader hears of the feed's progress every 50 ms. */
const REPORT_TICKS = 2;

export interface Fed {
  onResponse(response: Response): void;
  /** Every operation up to this one has been answered. */
  settledThrough(): number;
}

/**
 * A second stream, on which a follower sends a heavy reader its items. The leader sends whatever the reader does not
 * confirm in time, so nothing here watches for silence or tries again.
 */
export class Feed {
  readonly #reader: Fed;
  readonly #call: Call;
  #lastSeq = 0;
  #reported = 0;
  #unreportedTicks = REPORT_TICKS;
  #closed = false;

  /** Undefined if the server cannot be dialled now, or there is no token for it. */
  static open(servers: Servers, open: Open, reader: Fed, onLost: () => void): Feed | undefined {
    const address = open.feed?.server ?? "";
    try {
      return servers.mayDial(address) ? new Feed(servers, address, open, reader, onLost) : undefined;
    } catch (error) {
      if (!(error instanceof TidelockError)) throw error;
      return undefined;
    }
  }

  private constructor(servers: Servers, address: string, open: Open, reader: Fed, onLost: () => void) {
    const { channel, call } = servers.call(address);
    this.#reader = reader;
    this.#call = call;
    call.on("data", (response: Response) => this.#onMessage(response));
    call.on("end", () => this.#closed || onLost());
    call.on("error", () => {
      if (this.#closed) return;
      servers.broken(address, channel);
      onLost();
    });
    call.write({ open });
  }

  /** Counts a tick, and says whether the report needs a request of its own. */
  isReportDue(): boolean {
    return ++this.#unreportedTicks >= REPORT_TICKS && this.#received() > this.#reported;
  }

  withReport(request: Request): Request {
    this.#reported = this.#received();
    this.#unreportedTicks = 0;
    return { ...request, received: this.#reported };
  }

  close(): void {
    this.#closed = true;
    this.#call.cancel();
  }

  #onMessage(response: Response): void {
    const last = response.completed.at(-1);
    if (this.#closed || last === undefined) return;
    this.#lastSeq = toNumber(last.firstSeq) + (last.steps?.length ?? 0) - 1;
    this.#reader.onResponse(response);
  }

  #received(): number {
    return Math.min(this.#lastSeq, this.#reader.settledThrough());
  }
}
