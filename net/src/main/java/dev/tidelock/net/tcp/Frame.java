package dev.tidelock.net.tcp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/**
 * One message, request or reply. It travels in chunks, so that channels can take turns; each chunk starts with the
 * channel (1 byte), the kind (1), the request id (8), the frame's length (4) and the chunk's length (4).
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared, and a copy would cost.
record Frame(int channel, Kind kind, long requestId, ByteString payload, byte[] array) {
    Frame(int channel, Kind kind, long requestId, byte[] array) {
        this(channel, kind, requestId, UnsafeByteOperations.unsafeWrap(array), array);
    }

    Frame(int channel, Kind kind, long requestId, ByteString payload) {
        this(channel, kind, requestId, payload, new byte[0]);
    }

    Frame asReceived() {
        return new Frame(channel, kind, requestId, payload.toByteArray());
    }

    /** A byte between chunks, in place of a channel, that says only that its sender is listening. */
    static final int RECEIPT = 255;

    static final int CHANNELS = RECEIPT;
    static final int CHUNK_HEADER_BYTES = 18;

    enum Kind {
        MESSAGE(0),
        REQUEST(1),
        REPLY(2),
        /** A reply whose payload is the text of an error. */
        FAILURE(3);

        private static final Kind[] BY_CODE = values();

        final int code;

        Kind(int code) {
            this.code = code;
        }

        static Kind of(int code) {
            return BY_CODE[code];
        }
    }
}
