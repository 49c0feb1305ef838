package dev.tidelock.client;

import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Partitioning;
import io.grpc.Status;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A request that the cluster rejected, or that could not be brought to it. The message is meant for people. */
public final class TidelockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What went wrong. */
    public enum Code {
        BAD_REQUEST,
        UNAUTHENTICATED,
        FORBIDDEN,
        /** No such port, connector or server. */
        NOT_FOUND,
        WRONG_DIRECTION,
        /** The {@code seq} is at or below the client's {@code done}. */
        GONE,
        /** The {@code seq} was used with another value, or the cluster's state forbids an admin call. */
        CONFLICT,
        TOO_LARGE,
        TOO_MANY,
        /** Another session resumed under this client's name. Unanswered operations may or may not have happened. */
        SUPERSEDED,
        FORGOTTEN,
        /** The cluster has been restored or adopted, or is another one. It may lack what this session did. */
        OTHER_CLUSTER,
        /** The put was sent to one partition by name, and its key belongs to another. */
        WRONG_PARTITION,
        /** The connector's partitions or key have changed. Unanswered operations may or may not have happened. */
        REPARTITIONED,
        /** No server answered in time. Whatever was asked may or may not have happened. */
        UNREACHABLE,
        /** The session has ended, or its connection was closed. Unanswered operations may or may not have happened. */
        CLOSED,
        INTERNAL
    }

    private final Code code;

    /** The session's operations from this seq on did not happen, though they were sent. 0 if that is not known. */
    private final long nextSeq;

    private final boolean outcomeErased;

    private final int partition;

    /** If the port that was to be opened has partitions. */
    private final @Nullable Partitioning partitioning;

    public TidelockException(Code code, String message) {
        this(code, message, 0, false, 0, null);
    }

    private TidelockException(
            Code code,
            String message,
            long nextSeq,
            boolean outcomeErased,
            int partition,
            @Nullable Partitioning partitioning) {
        super(message);
        this.partition = partition;
        this.partitioning = partitioning;
        this.nextSeq = nextSeq;
        this.outcomeErased = outcomeErased;
        this.code = code;
    }

    public Code code() {
        return code;
    }

    /** For an error that a callback or a future gets: the partition whose operation it ends. */
    public int partition() {
        return partition;
    }

    @Nullable
    Partitioning partitioning() {
        return partitioning;
    }

    TidelockException at(int index) {
        return new TidelockException(code, String.valueOf(getMessage()), nextSeq, outcomeErased, index, null);
    }

    /** Whether the cluster said that the operation did not happen. */
    boolean rulesOut(long seq) {
        return nextSeq != 0 && seq >= nextSeq;
    }

    /** Whether the operation may have happened before its name was erased. */
    boolean isOutcomeErased() {
        return outcomeErased;
    }

    /** Whether the items that a reader holds are no longer its own to give, once this has ended it. */
    boolean disownsItems() {
        return switch (code) {
            case SUPERSEDED, FORGOTTEN, OTHER_CLUSTER -> true;
            case BAD_REQUEST,
                    UNAUTHENTICATED,
                    FORBIDDEN,
                    NOT_FOUND,
                    WRONG_DIRECTION,
                    GONE,
                    CONFLICT,
                    TOO_LARGE,
                    TOO_MANY,
                    WRONG_PARTITION,
                    REPARTITIONED,
                    UNREACHABLE,
                    CLOSED,
                    INTERNAL -> false;
        };
    }

    /** What the end of a session by this error means for an operation that was sent and not answered. */
    TidelockException inDoubt() {
        return switch (code) {
            case FORGOTTEN -> new TidelockException(code, String.valueOf(getMessage()), nextSeq, true, partition, null);
            case SUPERSEDED, OTHER_CLUSTER, REPARTITIONED, UNREACHABLE, CLOSED -> this;
            default ->
                new TidelockException(Code.CLOSED, "the session ended before the outcome was known: " + getMessage());
        };
    }

    static TidelockException of(Error error) {
        Code code = switch (error.getCode()) {
            case BAD_REQUEST -> Code.BAD_REQUEST;
            case UNAUTHENTICATED -> Code.UNAUTHENTICATED;
            case FORBIDDEN -> Code.FORBIDDEN;
            case NO_SUCH_PORT -> Code.NOT_FOUND;
            case WRONG_DIRECTION -> Code.WRONG_DIRECTION;
            case GONE -> Code.GONE;
            case CONFLICT -> Code.CONFLICT;
            case TOO_LARGE -> Code.TOO_LARGE;
            case TOO_MANY -> Code.TOO_MANY;
            case SUPERSEDED -> Code.SUPERSEDED;
            case FORGOTTEN -> Code.FORGOTTEN;
            case OTHER_CLUSTER -> Code.OTHER_CLUSTER;
            case WRONG_PARTITION -> Code.WRONG_PARTITION;
            case REPARTITIONED -> Code.REPARTITIONED;
            default -> Code.INTERNAL;
        };
        return new TidelockException(
                code,
                error.getMessage(),
                error.getNextSeq(),
                false,
                0,
                error.hasPartitioning() ? error.getPartitioning() : null);
    }

    static TidelockException of(Status status) {
        Code code = switch (status.getCode()) {
            case INVALID_ARGUMENT, OUT_OF_RANGE, UNIMPLEMENTED -> Code.BAD_REQUEST;
            case UNAUTHENTICATED -> Code.UNAUTHENTICATED;
            case PERMISSION_DENIED -> Code.FORBIDDEN;
            case NOT_FOUND -> Code.NOT_FOUND;
            case FAILED_PRECONDITION, ALREADY_EXISTS, ABORTED -> Code.CONFLICT;
            // A server says so when it is busy, and gRPC itself of a message that is too large.
            case RESOURCE_EXHAUSTED -> describe(status).startsWith("gRPC message") ? Code.TOO_LARGE : Code.TOO_MANY;
            // A write to a socket that has just closed.
            case UNKNOWN -> status.getCause() instanceof IOException ? Code.UNREACHABLE : Code.INTERNAL;
            case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED -> Code.UNREACHABLE;
            default -> Code.INTERNAL;
        };
        return new TidelockException(code, describe(status));
    }

    static String describe(Status status) {
        Throwable cause = status.getCause();
        if (cause != null && cause.getMessage() != null) {
            // Netty's native transport begins with the call that failed: "finishConnect(..) failed with error(-111): ".
            return cause.getMessage().replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
        }
        String description = status.getDescription();
        return description == null ? status.getCode().name() : description;
    }
}
