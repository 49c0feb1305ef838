package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An item that an expression failed on, with the cause. It lies {@linkplain #seal sealed} in its buffer, as one opaque item, so
 * logs, chunks, moves and backups need not know of causes.
 *
 * @param cause null if an earlier release set the item aside
 */
public record DeadLetter(Value item, @Nullable Cause cause) {
    private static final ByteString MAGIC = ByteString.copyFromUtf8("\0tidelock dead letter\0");

    /**
     * Why an item was set aside.
     *
     * @param buffer the end that the item came from
     * @param deployment the one in which the end had that name
     * @param step the one that set it aside, which tells letters with equal items apart
     * @param number the item's in its buffer. Null for a cell, and in letters of level 1
     */
    public record Cause(
            String buffer,
            String expression,
            String error,
            long epochMillis,
            long step,
            long deployment,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long number) {}

    public static DeadLetter open(Value stored) {
        ByteString bytes = stored.bytes();
        if (!stored.opaque() || !bytes.startsWith(MAGIC)) {
            return new DeadLetter(stored, null);
        }
        int start = MAGIC.size() + 1 + Integer.BYTES;
        ByteBuffer head = bytes.substring(MAGIC.size(), start).asReadOnlyByteBuffer();
        boolean opaque = head.get() != 0;
        int end = start + head.getInt();
        return new DeadLetter(
                Value.copyOf(bytes.substring(end), opaque), Json.read(bytes.substring(start, end), Cause.class));
    }

    /** It stays the same for as long as the letter does. */
    public static String id(Value stored) {
        return HexFormat.of().toHexDigits(stored.fingerprint());
    }

    /** How the error begins of the letter that an operator has made of the first item with that id. */
    public static String byOperator(String itemId) {
        return "an operator set item " + itemId + " aside";
    }

    public Value seal() {
        if (cause == null) {
            return item;
        }
        ByteString text = Json.write(cause);
        ByteBuffer head = ByteBuffer.allocate(1 + Integer.BYTES)
                .put((byte) (item.opaque() ? 1 : 0))
                .putInt(text.size());
        return Value.copyOf(
                ByteString.copyFrom(List.of(MAGIC, ByteString.copyFrom(head.flip()), text, item.bytes())), true);
    }
}
