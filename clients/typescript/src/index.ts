/// <reference lib="esnext.disposable" preserve="true" />

export { type Caller, type CallerOptions, NoReplyError } from "./caller.js";
export { type Code, TidelockError } from "./errors.js";
export { type Job, RetryLater } from "./lease.js";
export type { ClusterOptions, SessionOptions } from "./options.js";
export type { CallOptions, Reader, Writer } from "./ports.js";
export type { Position, SeekOptions, SeekTarget } from "./subscribers.js";
export { connect, type Tidelock } from "./tidelock.js";
export type { Completed, Outcome, Refused, Taken, TakeOutcome, Unknown } from "./values.js";
export { MAX_VALUE_BYTES, Payload } from "./values.js";
export type { Handler, Worker, WorkerOptions } from "./worker.js";
