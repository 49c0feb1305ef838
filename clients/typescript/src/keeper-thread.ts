/** Where a keeper's thread begins. */

import { type MessagePort, receiveMessageOnPort, workerData } from "node:worker_threads";
import { keep, type News } from "./keeper.js";
import { type ClusterOptions, ClusterSettings } from "./options.js";

export interface KeeperData {
  program: MessagePort;
  options: ClusterOptions;
  authorityPem: Uint8Array | undefined;
  /** To the program's token function. It sets `answered` to 1 once its answer is in the port. */
  tokens: { port: MessagePort; answered: Int32Array } | undefined;
}

export type TokenAnswer = { token: string } | { error: string };

const { program, options, authorityPem, tokens } = workerData as KeeperData;

function askForToken({ port, answered }: NonNullable<KeeperData["tokens"]>): string {
  Atomics.store(answered, 0, 0);
  port.postMessage(undefined);
  Atomics.wait(answered, 0, 0);
  const answer = receiveMessageOnPort(port)?.message as TokenAnswer;
  if ("error" in answer) throw answer.error;
  return answer.token;
}

process.on("warning", ({ message, name }) => program.postMessage({ kind: "warning", message, name } satisfies News));
const token = tokens ? () => askForToken(tokens) : options.token;
keep(program, new ClusterSettings({ ...options, token }, authorityPem));
