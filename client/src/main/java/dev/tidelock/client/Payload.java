package dev.tidelock.client;

import com.google.protobuf.ByteString;

/** A value that is put or taken: a UTF-8 JSON text, or any bytes if {@code opaque}. It arrives as it was sent. */
public record Payload(ByteString bytes, boolean opaque) {
    public static Payload json(String text) {
        return new Payload(ByteString.copyFromUtf8(text), false);
    }

    public static Payload opaque(byte[] bytes) {
        return new Payload(ByteString.copyFrom(bytes), true);
    }

    public String text() {
        return bytes.toStringUtf8();
    }
}
