/**
 * Takes jobs, renews their leases and reports for one connection's workers. It has a thread of its own, since a handler
 * can block the program's event loop for longer than a lease. So it never waits for that loop.
 */

import { setTimeout as sleep } from "node:timers/promises";
import type { MessagePort } from "node:worker_threads";
import { Connection } from "./connection.js";
import { type Code, TidelockError } from "./errors.js";
import { ClusterSettings } from "./options.js";
import { type Handlers, Taking } from "./taking.js";
import { Payload } from "./values.js";

const TOKEN_MS = 1_000;

export interface KeeperSettings {
  addresses: readonly string[];
  authorityPem: Uint8Array | undefined;
  /** Undefined if the program has a function for it. */
  token: string | undefined;
  connectTimeoutMs: number;
}

export type Order =
  | { kind: "start"; worker: number; work: string; result: string; concurrency: number }
  | { kind: "close"; worker: number }
  | { kind: "answer"; question: number; text: string }
  | { kind: "no token"; question: number; message: string };

export type News =
  | { kind: "started"; worker: number }
  | { kind: "ended"; worker: number; failure?: { code: Code; message: string } }
  /** Without an item, it only asks whether the program's loop turns. */
  | { kind: "question"; worker: number; question: number; item: string | undefined }
  | { kind: "token"; question: number }
  | { kind: "cancelled"; worker: number; ticket: string }
  | { kind: "warning"; message: string; name: string };

/** Serves until the port is closed. */
export function keep(program: MessagePort, settings: KeeperSettings): void {
  const hasFunction = settings.token === undefined;
  let latestToken = "";
  const options = { ...settings, authority: "", token: settings.token ?? (() => latestToken) };
  const connection = new Connection(new ClusterSettings(options, settings.authorityPem));
  const workers = new Map<number, Taking>();
  const unanswered = new Map<number, (answer: string | TidelockError) => void>();
  const tell = (news: News): void => program.postMessage(news);
  let questions = 0;
  let closed = false;

  function answerTo(question: number): Promise<string> {
    return new Promise((resolve, reject) => {
      unanswered.set(question, (answer) => (typeof answer === "string" ? resolve(answer) : reject(answer)));
    });
  }

  function ask(worker: number, item?: string): Promise<string> {
    tell({ kind: "question", worker, question: ++questions, item });
    return answerTo(questions);
  }

  async function renewToken(): Promise<boolean> {
    if (hasFunction) {
      tell({ kind: "token", question: ++questions });
      latestToken = await answerTo(questions);
    }
    return hasFunction;
  }

  /** A new stream may be needed while the program is busy, and then has the last token from before. */
  async function refreshToken(): Promise<void> {
    while (hasFunction && !closed) {
      await sleep(TOKEN_MS, 0, { ref: false });
      await renewToken().catch(() => {});
    }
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
      renewToken,
    };
    try {
      await renewToken();
      const taking = await Taking.open(connection, work, result, concurrency, handlers);
      workers.set(worker, taking);
      await taking.run(() => tell({ kind: "started", worker }));
      tell({ kind: "ended", worker });
    } catch (error) {
      const { code, message } = error instanceof TidelockError ? error : new TidelockError("INTERNAL", String(error));
      tell({ kind: "ended", worker, failure: { code, message } });
    }
    workers.delete(worker);
  }

  void refreshToken();
  program.on("close", () => {
    closed = true;
    connection.close().catch(() => {});
  });
  program.on("message", (order: Order) => {
    if (order.kind === "start") {
      void run(order);
    } else if (order.kind === "close") {
      workers.get(order.worker)?.close();
    } else {
      const answer = order.kind === "answer" ? order.text : new TidelockError("UNAUTHENTICATED", order.message);
      unanswered.get(order.question)?.(answer);
      unanswered.delete(order.question);
    }
  });
}
