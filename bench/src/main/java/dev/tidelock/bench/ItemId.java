package dev.tidelock.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The {@code id} of an item. It tells any reader, in any process, all that it needs, so nothing is kept for an item
 * under way. One instance is reused for every item of a client.
 *
 * <p>After a marker come these numbers, five bits to a character: the run, the checker's id, the writer, the item's
 * place among that writer's, when it was due, and two different checksums of every other byte of the item.
 */
final class ItemId {
    private static final byte[] MARKER = "t1~".getBytes(US_ASCII);
    private static final byte[] DIGITS = "0123456789abcdefghijklmnopqrstuv".getBytes(US_ASCII);
    private static final byte[] DIGIT_VALUES = new byte[256];

    private static final int RUN = MARKER.length;
    private static final int CHECKED = RUN + 6;
    private static final int WRITER = CHECKED + 13;
    private static final int INDEX = WRITER + 4;
    private static final int DUE = INDEX + 7;
    private static final int CHECKSUM = DUE + 8;
    static final int LENGTH = CHECKSUM + 13;
    static final String BLANK = new String(MARKER, US_ASCII) + "0".repeat(LENGTH - MARKER.length);
    static final int RUN_LIMIT = 1 << 30;

    static {
        for (byte value = 0; value < DIGITS.length; value++) {
            DIGIT_VALUES[DIGITS[value]] = value;
        }
    }

    int run;
    long checkedId;
    int writer;
    long index;
    long dueMicros;

    private final CRC32C castagnoli = new CRC32C();
    private final CRC32 ieee = new CRC32();

    /** Where the id starts, or -1. It is elsewhere than first only if a transformer has rebuilt the item. */
    static int find(byte[] item, int length) {
        if (hasMarker(item, ItemShape.OPENING.length(), length)) {
            return ItemShape.OPENING.length();
        }
        for (int at = 0; at + LENGTH <= length; at++) {
            if (hasMarker(item, at, length)) {
                return at;
            }
        }
        return -1;
    }

    /** Writes the fields into a finished item. */
    void stamp(byte[] item, int at) {
        System.arraycopy(MARKER, 0, item, at, MARKER.length);
        write(run, item, at + RUN, at + CHECKED);
        write(checkedId, item, at + CHECKED, at + WRITER);
        write(writer, item, at + WRITER, at + INDEX);
        write(index, item, at + INDEX, at + DUE);
        write(dueMicros, item, at + DUE, at + CHECKSUM);
        write(checksum(item, at, item.length), item, at + CHECKSUM, at + LENGTH);
    }

    /** Fills the fields, and returns whether the item is as it was stamped. */
    boolean read(byte[] item, int at, int length) {
        run = (int) number(item, at + RUN, at + CHECKED);
        checkedId = number(item, at + CHECKED, at + WRITER);
        writer = (int) number(item, at + WRITER, at + INDEX);
        index = number(item, at + INDEX, at + DUE);
        dueMicros = number(item, at + DUE, at + CHECKSUM);
        long checksum = checksum(item, at, length);
        int difference = 0;
        for (int i = at + LENGTH - 1; i >= at + CHECKSUM; i--, checksum >>>= 5) {
            difference |= item[i] ^ DIGITS[(int) checksum & 31];
        }
        return difference == 0;
    }

    private static boolean hasMarker(byte[] item, int at, int length) {
        return at + LENGTH < length
                && item[at + LENGTH] == '"'
                && Arrays.equals(item, at, at + MARKER.length, MARKER, 0, MARKER.length);
    }

    private long checksum(byte[] item, int at, int length) {
        castagnoli.reset();
        castagnoli.update(item, 0, at + CHECKSUM);
        castagnoli.update(item, at + LENGTH, length - at - LENGTH);
        ieee.reset();
        ieee.update(item, 0, at + CHECKSUM);
        ieee.update(item, at + LENGTH, length - at - LENGTH);
        return castagnoli.getValue() << 32 | ieee.getValue();
    }

    private static void write(long number, byte[] item, int from, int to) {
        for (int i = to - 1; i >= from; i--, number >>>= 5) {
            item[i] = DIGITS[(int) number & 31];
        }
    }

    private static long number(byte[] item, int from, int to) {
        long number = 0;
        for (int i = from; i < to; i++) {
            number = number << 5 | DIGIT_VALUES[item[i] & 0xff];
        }
        return number;
    }
}
