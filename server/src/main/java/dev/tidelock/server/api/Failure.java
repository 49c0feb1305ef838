package dev.tidelock.server.api;

import dev.tidelock.client.proto.Error;
import io.grpc.Status;
import java.util.Arrays;

/** Every way in which a request can fail, and how HTTP, a gRPC status and a port's stream each say so. */
public enum Failure {
    BAD_REQUEST(400, Status.Code.INVALID_ARGUMENT, Error.Code.BAD_REQUEST),
    WRONG_DIRECTION(400, Status.Code.INVALID_ARGUMENT, Error.Code.WRONG_DIRECTION),
    UNAUTHENTICATED(401, Status.Code.UNAUTHENTICATED, Error.Code.UNAUTHENTICATED),
    FORBIDDEN(403, Status.Code.PERMISSION_DENIED, Error.Code.FORBIDDEN),
    NOT_FOUND(404, Status.Code.NOT_FOUND, Error.Code.NO_SUCH_PORT),
    WRONG_METHOD(405, Status.Code.UNIMPLEMENTED, Error.Code.BAD_REQUEST),
    SUPERSEDED(409, Status.Code.ABORTED, Error.Code.SUPERSEDED),
    REFUSED(409, Status.Code.FAILED_PRECONDITION, Error.Code.BAD_REQUEST),
    GONE(410, Status.Code.OUT_OF_RANGE, Error.Code.GONE),
    FORGOTTEN(410, Status.Code.OUT_OF_RANGE, Error.Code.FORGOTTEN),
    STALE(412, Status.Code.ABORTED, Error.Code.OTHER_CLUSTER),
    REPARTITIONED(412, Status.Code.ABORTED, Error.Code.REPARTITIONED),
    WRONG_PARTITION(421, Status.Code.FAILED_PRECONDITION, Error.Code.WRONG_PARTITION),
    TOO_LARGE(413, Status.Code.INVALID_ARGUMENT, Error.Code.TOO_LARGE),
    CONFLICT(422, Status.Code.FAILED_PRECONDITION, Error.Code.CONFLICT),
    TOO_MANY(429, Status.Code.RESOURCE_EXHAUSTED, Error.Code.TOO_MANY),
    INTERNAL(500, Status.Code.INTERNAL, Error.Code.CODE_UNSPECIFIED),
    UNAVAILABLE(503, Status.Code.UNAVAILABLE, Error.Code.CODE_UNSPECIFIED);

    private final int httpStatus;
    private final Status.Code grpcCode;
    private final Error.Code streamCode;

    Failure(int httpStatus, Status.Code grpcCode, Error.Code streamCode) {
        this.httpStatus = httpStatus;
        this.grpcCode = grpcCode;
        this.streamCode = streamCode;
    }

    /** The inverse of {@link #error}: of the failures that share a code, the first is meant. */
    public static ApiException exception(Error error) {
        return Arrays.stream(values())
                .filter(failure -> failure.streamCode == error.getCode())
                .findFirst()
                .orElse(INTERNAL)
                .because(error.getMessage())
                .with(error);
    }

    public ApiException because(String message) {
        return new ApiException(this, message);
    }

    public int httpStatus() {
        return httpStatus;
    }

    public Status status(String message) {
        return grpcCode.toStatus().withDescription(message);
    }

    public Error error(String message) {
        return Error.newBuilder().setCode(streamCode).setMessage(message).build();
    }
}
