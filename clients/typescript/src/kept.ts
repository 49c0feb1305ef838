import { TidelockError } from "./errors.js";
import { Link, type Listener, TICK_MS } from "./link.js";
import type { Session } from "./session.js";
import type { Completed, Refused } from "./values.js";
import { type Opened, type Response, toNumber, toStepId } from "./wire.js";

/** Reads a writer's kept outcomes on a stream of its own, which leaves the writer's window alone. */
export function readKeptPuts(session: Session): Promise<(Completed | Refused)[]> {
  return new Promise((resolve, reject) => {
    session.requireOpen();
    let outcomes: (Completed | Refused)[] = [];
    let unanswered = 0;
    let waitedMs = 0;
    let everOpened = false;
    // The port counts this as a session of the name. If that is unused, it leaves once, and waits to be heard.
    let leaving = false;

    const listener: Listener = {
      onOpened(opened: Opened): void {
        const firstSeq = toNumber(opened.done) + 1;
        outcomes = [];
        unanswered = toNumber(opened.nextSeq) - firstSeq;
        leaving = !everOpened && toNumber(opened.nextSeq) === 1;
        everOpened = true;
        link.send({ recall: { firstSeq, count: unanswered }, leave: leaving, ping: leaving });
      },
      onResponse(response: Response): void {
        for (const run of response.completed) {
          run.steps?.forEach((step, index) => {
            const seq = toNumber(run.firstSeq) + index;
            outcomes.push({
              outcome: "completed",
              seq,
              partition: session.window.partition,
              stepId: toStepId(step),
              negotiated: run.negotiated ?? false,
            });
            unanswered--;
          });
        }
        // One that is rejected was released meanwhile.
        for (const { seq, refused } of response.notCompleted) {
          if (typeof refused === "string")
            outcomes.push({
              outcome: "refused",
              seq: toNumber(seq),
              partition: session.window.partition,
              reason: refused,
            });
          unanswered--;
        }
        if (unanswered === 0 && !(leaving && response.opened)) {
          stop();
          resolve(outcomes.sort((a, b) => a.seq - b.seq));
        }
      },
      settledThrough: () => 0,
      onWritable(): void {},
      end(error: TidelockError): void {
        stop();
        reject(error);
      },
    };
    const link = new Link(session.servers, { port: session.port, client: session.settings.client }, listener);
    const timer = setInterval(() => {
      waitedMs += TICK_MS;
      if (session.failure) {
        listener.end(session.failure);
      } else if (waitedMs > session.servers.settings.connectTimeoutMs) {
        listener.end(new TidelockError("UNREACHABLE", `cannot read the kept outcomes: ${link.trouble()}`));
      } else {
        link.tick(true);
      }
    }, TICK_MS);

    function stop(): void {
      clearInterval(timer);
      link.stop();
    }

    link.askNext();
  });
}
