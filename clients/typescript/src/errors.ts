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
  // Another session resumed under this client's name.
  | "SUPERSEDED"
  | "FORGOTTEN"
  | "UNREACHABLE"
  // The session was closed. Unanswered operations may or may not have happened.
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
