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

/** What the end of a session by this error means for an operation that was sent and not answered. */
export function inDoubt(error: TidelockError): TidelockError {
  if (["SUPERSEDED", "FORGOTTEN", "OTHER_CLUSTER", "UNREACHABLE", "CLOSED"].includes(error.code)) return error;
  return new TidelockError("CLOSED", `the session ended before the outcome was known: ${error.message}`);
}
