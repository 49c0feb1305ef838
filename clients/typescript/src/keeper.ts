/**
 * Takes jobs, renews their leases and reports for one connection's workers. It has a thread of its own, since a handler
 * can block the program's event loop for longer than a lease.
 */

import type { MessagePort } from "node:worker_threads";
import { Connection } from "./connection.js";
import { type Code, TidelockError } from "./errors.js";
import type { ClusterSettings } from "./options.js";
import { type Handlers, Taking } from "./taking.js";
import { Payload } from "./values.js";

export type Order =
  | { kind: "start"; worker: number; work: string; result: string; concurrency: number }
  | { kind: "close"; worker: number }
  | { kind: "answer"; question: number; text: string };

export type News =
  | { kind: "started"; worker: number }
  | { kind: "ended"; worker: number; failure?: { code: Code; message: string } }
  /** Without an item, it only asks whether the program's loop turns. */
  | { kind: "question"; worker: number; question: number; item: string | undefined }
  | { kind: "cancelled"; worker: number; ticket: string }
  | { kind: "warning"; message: string; name: string };

/** Serves until the port is closed. */
export function keep(program: MessagePort, settings: ClusterSettings): void {
  const connection = new Connection(settings);
  const workers = new Map<number, Taking>();
  const unanswered = new Map<number, (text: string) => void>();
  const tell = (news: News): void => program.postMessage(news);
  let questions = 0;

  function ask(worker: number, item?: string): Promise<string> {
    const question = questions++;
    tell({ kind: "question", worker, question, item });
    return new Promise((resolve) => unanswered.set(question, resolve));
  }

  async function run({ worker, work, result, concurrency }: Order & { kind: "start" }): Promise<void> {
    const handlers: Handlers = {
      attempt: async (lease) => {
        const report = ask(worker, lease.job.item.text());
        if (lease.job.signal.aborted) handlers.tellCancelled(lease);
        return Payload.json(await report);
      },
      tellCancelled: (lease) => tell({ kind: "cancelled", worker, ticket: lease.job.ticket }),
      hear: () => ask(worker),
    };
    try {
      const taking = await Taking.open(connection, work, result, handlers);
      workers.set(worker, taking);
      tell({ kind: "started", worker });
      await taking.run(concurrency);
      tell({ kind: "ended", worker });
    } catch (error) {
      const { code, message } = error instanceof TidelockError ? error : new TidelockError("INTERNAL", String(error));
      tell({ kind: "ended", worker, failure: { code, message } });
    }
    workers.delete(worker);
  }

  program.on("close", () => connection.close().catch(() => {}));
  program.on("message", (order: Order) => {
    if (order.kind === "start") {
      void run(order);
    } else if (order.kind === "close") {
      workers.get(order.worker)?.close();
    } else {
      unanswered.get(order.question)?.(order.text);
      unanswered.delete(order.question);
    }
  });
}
