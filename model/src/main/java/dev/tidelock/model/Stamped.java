package dev.tidelock.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.Base64;

/**
 * The items that a {@link Primitive.Stamp} gives: {@code {"client":…,"seq":…,"at":…,"value":…}}, with the put's text as it was sent. Opaque
 * bytes are given in Base64, after {@code "opaque":true}. The time has a fixed width, so an item can be dated again in place.
 */
public final class Stamped {
    /** No client's name has it, since a quotation mark in one is escaped. */
    private static final byte[] BEFORE_TIME = ascii(",\"at\":\"");

    private static final byte[] BEFORE_JSON = ascii("\",\"value\":");
    private static final byte[] BEFORE_BASE64 = ascii("\",\"opaque\":true,\"value\":\"");
    private static final byte[] AFTER_JSON = ascii("}");
    private static final byte[] AFTER_BASE64 = ascii("\"}");

    private Stamped() {}

    /** A stamped item, which begins with a {@link #head}. */
    public static Value of(ByteString head, long seq, long epochMillis, Value put) {
        return item(Bytes.concat(
                head.toByteArray(),
                ascii(Long.toString(seq)),
                BEFORE_TIME,
                ascii(TimesOfDay.format(epochMillis)),
                put.opaque() ? BEFORE_BASE64 : BEFORE_JSON,
                put.opaque() ? Base64.getEncoder().encode(put.array()) : put.array(),
                put.opaque() ? AFTER_BASE64 : AFTER_JSON));
    }

    /** What all items of that client begin with. */
    public static ByteString head(String client) {
        return ByteString.copyFromUtf8("{\"client\":")
                .concat(Json.write(client))
                .concat(ByteString.copyFromUtf8(",\"seq\":"));
    }

    /** The item with that time, which is the same object if it has that already. */
    public static Value dated(Value stamped, long epochMillis) {
        byte[] bytes = stamped.array();
        byte[] time = ascii(TimesOfDay.format(epochMillis));
        int start = timeStart(bytes);
        if (Arrays.equals(bytes, start, start + time.length, time, 0, time.length)) {
            return stamped;
        }
        byte[] copy = bytes.clone();
        System.arraycopy(time, 0, copy, start, time.length);
        return item(copy);
    }

    /** What was put. */
    public static Value put(Value stamped) {
        byte[] bytes = stamped.array();
        int rest = timeStart(bytes) + TimesOfDay.LENGTH;
        if (Arrays.equals(bytes, rest, rest + BEFORE_JSON.length, BEFORE_JSON, 0, BEFORE_JSON.length)) {
            return item(Arrays.copyOfRange(bytes, rest + BEFORE_JSON.length, bytes.length - AFTER_JSON.length));
        }
        byte[] base64 = Arrays.copyOfRange(bytes, rest + BEFORE_BASE64.length, bytes.length - AFTER_BASE64.length);
        return Value.toKeep(UnsafeByteOperations.unsafeWrap(Base64.getDecoder().decode(base64)), true);
    }

    /** As a {@linkplain Value#fingerprint fingerprint}, of all but the time. */
    public static long undatedFingerprint(Value stamped) {
        byte[] bytes = stamped.array();
        int start = timeStart(bytes);
        int rest = start + TimesOfDay.LENGTH;
        long before = Hashing.farmHashFingerprint64().hashBytes(bytes, 0, start).asLong();
        long after = Hashing.farmHashFingerprint64()
                .hashBytes(bytes, rest, bytes.length - rest)
                .asLong();
        return (Long.rotateLeft(before, Integer.SIZE) * after + before + after) | 1;
    }

    private static int timeStart(byte[] stamped) {
        return Bytes.indexOf(stamped, BEFORE_TIME) + BEFORE_TIME.length;
    }

    private static Value item(byte[] json) {
        return Value.toKeep(UnsafeByteOperations.unsafeWrap(json), false);
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
