package dev.tidelock.client;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;

/** A value that is put or taken: a UTF-8 JSON text, or any bytes if {@code opaque}. It arrives as it was sent. */
public record Payload(ByteString bytes, boolean opaque) {
    /** Refuses a text with half of a surrogate pair, which UTF-8 cannot hold. */
    public static Payload json(String text) {
        try {
            // Only the check matters: the encoder would put a question mark in its place.
            var unused = Utf8.encodedLength(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("the text has half of a surrogate pair, which UTF-8 cannot hold", e);
        }
        return new Payload(ByteString.copyFromUtf8(text), false);
    }

    public static Payload opaque(byte[] bytes) {
        return new Payload(ByteString.copyFrom(bytes), true);
    }

    public byte[] toByteArray() {
        return bytes.toByteArray();
    }

    public String text() {
        return bytes.toStringUtf8();
    }
}
