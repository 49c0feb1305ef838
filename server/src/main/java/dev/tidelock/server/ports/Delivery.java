package dev.tidelock.server.ports;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Response;

/**
 * A leader's response to a single request. Outcomes that the asking server has no room for are withheld. They are kept,
 * so that server repeats the request once it has room.
 *
 * @param bytes the size of the whole response
 */
record Delivery(Response response, int bytes) {
    static Delivery whole(Response response) {
        return new Delivery(response, response.getSerializedSize());
    }

    static Delivery within(int roomBytes, LeaderRequest request, Response response) {
        int bytes = response.getSerializedSize();
        var rejection = bytes > roomBytes ? request.rejectionIn(response) : null;
        if (rejection != null) {
            // Withheld, they would look like outcomes of operations that may have happened.
            return whole(
                    response.toBuilder().clearNotCompleted().setError(rejection).build());
        }
        return new Delivery(
                bytes <= roomBytes
                        ? response
                        : response.toBuilder()
                                .clearCompleted()
                                .clearNotCompleted()
                                .build(),
                bytes);
    }

    static Delivery read(ByteString encoded) {
        return new Delivery(
                LeaderRequest.parse(Response.parser(), encoded.substring(Integer.BYTES)), leadingNumber(encoded));
    }

    static ByteString afterNumber(int number, ByteString rest) {
        return ByteString.copyFrom(Ints.toByteArray(number)).concat(rest);
    }

    static int leadingNumber(ByteString encoded) {
        return Ints.fromByteArray(encoded.substring(0, Integer.BYTES).toByteArray());
    }

    boolean isWhole() {
        return response.getSerializedSize() == bytes;
    }

    ByteString toBytes() {
        return afterNumber(bytes, response.toByteString());
    }
}
