/** The generated protocol, in the terms that the rest of the client uses. */

import type Long from "long";
import { tidelock } from "../generated/ports.js";
import { type Code, ErasedError, TidelockError } from "./errors.js";

export type Request = tidelock.v1.Request.$Properties;
export type Open = tidelock.v1.Open.$Properties;
export type Response = tidelock.v1.Response;
export type Opened = tidelock.v1.Opened.$Properties;
export type CompletedRun = tidelock.v1.Completed.$Properties;
export type NotCompleted = tidelock.v1.NotCompleted.$Properties;
export type Partitioning = tidelock.v1.Partitioning.$Properties;
export type Epoch = number | Long;
export const Numbering = tidelock.v1.Numbering;
export const By = tidelock.v1.Partitioning.By;

/** The port that was to be opened has partitions. */
export class PartitionedError extends TidelockError {
  constructor(
    message: string,
    readonly partitioning: Partitioning,
  ) {
    super("BAD_REQUEST", message);
  }
}

export function encode(request: Request): Buffer {
  const bytes = tidelock.v1.Request.encode(request).finish();
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

export function decode(bytes: Buffer): Response {
  return tidelock.v1.Response.decode(bytes);
}

/** A seq fits a double exactly for longer than any client runs. */
export function toNumber(value: number | Long | null | undefined): number {
  return typeof value === "number" ? value : (value?.toNumber() ?? 0);
}

/** Long's own `toString(16)` divides, which is slow enough to show in each operation's cost. */
export function toStepId(step: number | Long): string {
  if (typeof step === "number") return step.toString(16);
  const low = (step.low >>> 0).toString(16);
  return step.high === 0 ? low : (step.high >>> 0).toString(16) + low.padStart(8, "0");
}

const WireCode = tidelock.v1.Error.Code;
const CODES: Partial<Record<number, Code>> = {
  [WireCode.BAD_REQUEST]: "BAD_REQUEST",
  [WireCode.UNAUTHENTICATED]: "UNAUTHENTICATED",
  [WireCode.FORBIDDEN]: "FORBIDDEN",
  [WireCode.NO_SUCH_PORT]: "NOT_FOUND",
  [WireCode.WRONG_DIRECTION]: "WRONG_DIRECTION",
  [WireCode.GONE]: "GONE",
  [WireCode.CONFLICT]: "CONFLICT",
  [WireCode.TOO_LARGE]: "TOO_LARGE",
  [WireCode.TOO_MANY]: "TOO_MANY",
  [WireCode.SUPERSEDED]: "SUPERSEDED",
  [WireCode.FORGOTTEN]: "FORGOTTEN",
  [WireCode.OTHER_CLUSTER]: "OTHER_CLUSTER",
  [WireCode.WRONG_PARTITION]: "WRONG_PARTITION",
  [WireCode.REPARTITIONED]: "REPARTITIONED",
};

export function toError(error: tidelock.v1.Error.$Properties): TidelockError {
  if (error.partitioning) return new PartitionedError(error.message ?? "", error.partitioning);
  if (toNumber(error.nextSeq) > 0) return new ErasedError(error.message ?? "", toNumber(error.nextSeq));
  return new TidelockError(CODES[error.code ?? 0] ?? "INTERNAL", error.message ?? "");
}
