package dev.tidelock.engine;

/** Why a request was rejected or a session ended. */
public enum Problem {
    /** This shard does not run that port, at least for now. */
    NO_SUCH_PORT,
    WRONG_DIRECTION,
    /** The {@code seq} is at or below the client's {@code done}. */
    GONE,
    /** The {@code seq} was used with another value, or a {@code done} passes an unsettled operation. */
    CONFLICT,
    TOO_LARGE,
    /** The put belongs to another partition. The message is only the name of that one's port. */
    WRONG_PARTITION,
    /** The put lacks what would pick its partition. */
    NO_KEY,
    /** Too many operations or bytes are waiting or kept. The same request may be sent again later. */
    TOO_MANY,
    /** The client resumed on another connection. */
    SUPERSEDED,
    FORGOTTEN,
    /** The throwaway name is another {@link Tenant}'s. */
    FORBIDDEN,
    /** The part is {@linkplain ShardState#lead halted}. The same request may be sent again later. */
    HALTED
}
