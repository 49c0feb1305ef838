package dev.tidelock.server.api;

import dev.tidelock.client.proto.Error;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.StaleVersionException;
import dev.tidelock.net.Bugs;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A request that the server turns down, with a message for people. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Failure failure;

    /** What it says beside its message. */
    private final Error details;

    public ApiException(Failure failure, String message) {
        this(failure, message, null, Error.getDefaultInstance());
    }

    private ApiException(Failure failure, String message, @Nullable Throwable cause, Error details) {
        super(message, cause, false, false);
        this.details = details;
        this.failure = failure;
    }

    /** What to tell a client about anything thrown while serving it. What is not expected is logged as a bug. */
    public static ApiException from(Throwable thrown) {
        return switch (thrown) {
            case ApiException known -> known;
            case CompletionException wrapper when wrapper.getCause() != null -> from(wrapper.getCause());
            case StaleVersionException stale ->
                new ApiException(Failure.STALE, String.valueOf(stale.getMessage()), stale, Error.getDefaultInstance());
            case ClusterException cluster ->
                new ApiException(failureOf(cluster.kind()), String.valueOf(cluster.getMessage()));
            default -> {
                Bugs.report("A request failed", thrown);
                yield new ApiException(Failure.INTERNAL, "the server failed; its log has the cause");
            }
        };
    }

    public Failure failure() {
        return failure;
    }

    /** The same, with the partitioning, the port or the offset that the error names. */
    public ApiException with(Error error) {
        Error.Builder kept = Error.newBuilder().setPort(error.getPort());
        if (error.hasOldestOffset()) {
            kept.setOldestOffset(error.getOldestOffset());
        }
        if (error.hasPartitioning()) {
            kept.setPartitioning(error.getPartitioning());
        }
        return new ApiException(failure, getMessage(), getCause(), kept.build());
    }

    /** As a port's stream says it. */
    public Error error() {
        return failure.error(getMessage()).toBuilder().mergeFrom(details).build();
    }

    /** The version that an administrative change would have had to name. */
    public Optional<String> ifVersion() {
        return getCause() instanceof StaleVersionException stale ? Optional.of(stale.present()) : Optional.empty();
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }

    private static Failure failureOf(ClusterException.Kind kind) {
        return switch (kind) {
            case BAD_REQUEST -> Failure.BAD_REQUEST;
            case NOT_FOUND -> Failure.NOT_FOUND;
            case REFUSED -> Failure.REFUSED;
            case UNAVAILABLE, UNCERTAIN -> Failure.UNAVAILABLE;
        };
    }
}
