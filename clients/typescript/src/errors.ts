/** What went wrong. */
export type Code =
  | "BAD_REQUEST"
  | "UNAUTHENTICATED"
  | "FORBIDDEN"
  | "NOT_FOUND"
  | "WRONG_DIRECTION"
  // The seq is at or below the client's done.
  | "GONE"
  // The seq was used with another value.
  | "CONFLICT"
  | "TOO_LARGE"
  | "TOO_MANY"
  // Another session resumed under this client's name. Unanswered operations may or may not have happened.
  | "SUPERSEDED"
  | "FORGOTTEN"
  // The cluster has been restored or adopted, or is another one. It may lack what this session did.
  | "OTHER_CLUSTER"
  | "WRONG_PARTITION"
  // The connector's partitions or key have changed. Unanswered operations may or may not have happened.
  | "REPARTITIONED"
  | "UNREACHABLE"
  // The session has ended. Unanswered operations may or may not have happened.
  | "CLOSED"
  | "INTERNAL";

/** A request that the cluster rejected, or that could not be brought to it. The message is meant for people. */
export class TidelockError extends Error {
  override readonly name = "TidelockError";

  constructor(
    readonly code: Code,
    message: string,
  ) {
    super(message);
  }
}

/** The session's name was erased before its operations from `nextSeq` on happened. */
export class ErasedError extends TidelockError {
  constructor(
    message: string,
    readonly nextSeq: number,
  ) {
    super("FORGOTTEN", message);
  }
}

/** The operation may have happened before its name was erased. */
export class OutcomeErasedError extends TidelockError {}

/** Whether the cluster said that the operation did not happen. */
export function rulesOut(error: TidelockError, seq: number): boolean {
  return error instanceof ErasedError && seq >= error.nextSeq;
}

/** Whether the items that a reader holds are no longer its own to give, once this has ended it. */
export function disownsItems(error: TidelockError): boolean {
  return ["SUPERSEDED", "FORGOTTEN", "OTHER_CLUSTER"].includes(error.code);
}

/** What the end of a session by this error means for an operation that was sent and not answered. */
export function inDoubt(error: TidelockError): TidelockError {
  if (error.code === "FORGOTTEN") return new OutcomeErasedError(error.code, error.message);
  if (["SUPERSEDED", "OTHER_CLUSTER", "REPARTITIONED", "UNREACHABLE", "CLOSED"].includes(error.code)) return error;
  return new TidelockError("CLOSED", `the session ended before the outcome was known: ${error.message}`);
}
