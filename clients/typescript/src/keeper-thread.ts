/** Where a keeper's thread begins. */

import { type MessagePort, workerData } from "node:worker_threads";
import { type KeeperSettings, keep, type News } from "./keeper.js";

export interface KeeperData {
  program: MessagePort;
  settings: KeeperSettings;
}

const { program, settings } = workerData as KeeperData;

process.on("warning", ({ message, name }) => program.postMessage({ kind: "warning", message, name } satisfies News));
keep(program, settings);
