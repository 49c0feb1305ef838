package dev.tidelock.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.regex.Pattern;

/**
 * A log's items as it stores and gives them: {@code {"offset", "at", "value"}}, with {@code "valueBase64"} for opaque bytes.
 * Every copy makes them as it applies a step, and then names their chunks by hash. So the bytes must not change between releases.
 */
public final class LogItems {
    private static final byte[] BEFORE_OFFSET = "{\"offset\":".getBytes(US_ASCII);
    private static final byte[] BEFORE_TIME = ",\"at\":\"".getBytes(US_ASCII);
    private static final byte[] BEFORE_VALUE = "\",\"value\":".getBytes(US_ASCII);
    private static final byte[] BEFORE_BYTES = "\",\"valueBase64\":\"".getBytes(US_ASCII);

    private static final Pattern HEAD = Pattern.compile("\\{\"offset\":\\d{1,18},\"at\":\".{24}\"");
    private static final int LONGEST_HEAD = 64;

    private LogItems() {}

    public static Value wrap(long offset, long epochMillis, Value item) {
        byte[] number = Long.toString(offset).getBytes(US_ASCII);
        byte[] time = TimesOfDay.format(epochMillis).getBytes(US_ASCII);
        byte[] content = item.opaque() ? Base64.getEncoder().encode(item.array()) : item.array();
        byte[] name = item.opaque() ? BEFORE_BYTES : BEFORE_VALUE;
        ByteBuffer text = ByteBuffer.allocate(BEFORE_OFFSET.length
                + number.length
                + BEFORE_TIME.length
                + time.length
                + name.length
                + content.length
                + (item.opaque() ? 2 : 1));
        text.put(BEFORE_OFFSET).put(number).put(BEFORE_TIME).put(time).put(name).put(content);
        if (item.opaque()) {
            text.put((byte) '"');
        }
        return Value.toKeep(UnsafeByteOperations.unsafeWrap(text.put((byte) '}').array()), false);
    }

    /** Whether it begins as those that {@link #wrap} gives. */
    public static boolean isOne(Value item) {
        ByteString head = item.bytes().substring(0, Math.min(item.size(), LONGEST_HEAD));
        return !item.opaque() && HEAD.matcher(head.toString(US_ASCII)).lookingAt();
    }

    public static long offset(Value wrapped) {
        ByteString text = wrapped.bytes();
        return Long.parseLong(text.substring(BEFORE_OFFSET.length, timeStart(text) - BEFORE_TIME.length)
                .toStringUtf8());
    }

    public static long epochMillis(Value wrapped) {
        ByteString text = wrapped.bytes();
        int start = timeStart(text);
        return TimesOfDay.parse(text.substring(start, start + TimesOfDay.LENGTH).toStringUtf8())
                .orElse(0);
    }

    /** The item as it was put. */
    public static Value unwrap(Value wrapped) {
        ByteString text = wrapped.bytes();
        int name = timeStart(text) + TimesOfDay.LENGTH;
        if (text.byteAt(name + BEFORE_VALUE.length - 1) == ':') {
            return Value.copyOf(text.substring(name + BEFORE_VALUE.length, text.size() - 1), false);
        }
        byte[] encoded =
                text.substring(name + BEFORE_BYTES.length, text.size() - 2).toByteArray();
        return new Value(UnsafeByteOperations.unsafeWrap(Base64.getDecoder().decode(encoded)), true);
    }

    private static int timeStart(ByteString text) {
        int comma = BEFORE_OFFSET.length;
        while (text.byteAt(comma) != ',') {
            comma++;
        }
        return comma + BEFORE_TIME.length;
    }
}
