package dev.tidelock.keys;

import com.google.common.base.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Checks <i>plain</i> JSON and finds its fields in place, for the path of a put, where making a parser costs more than the rest of a step.
 * Plain JSON is nested at most 64 deep, its names and numbers are short, and its names have no escapes.
 *
 * <p>All that it accepts, the servers' parsers must accept and read alike. It rejects nothing: any other text is for those to judge.
 */
public final class JsonScanner {
    /** In place of an offset: the text is not plain JSON. */
    public static final int NOT_PLAIN = -1;

    /** In place of an offset: the object has no such field. */
    public static final int ABSENT = -2;

    private static final int MAX_DEPTH = 64;
    private static final int MAX_TOKEN_BYTES = 256;
    private static final int END = -1;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private JsonScanner() {}

    public static boolean isPlain(byte[] text) {
        int end = endOfValue(text, skipSpace(text, 0));
        return end != NOT_PLAIN && skipSpace(text, end) == text.length;
    }

    /** Where the value of an object's field begins. Of a repeated name, the last counts. */
    public static int findField(byte[] text, byte[] name) {
        return findField(text, 0, name);
    }

    /** The same for the object that begins at {@code start}. */
    public static int findField(byte[] text, int start, byte[] name) {
        int at = skipSpace(text, start);
        int found = ABSENT;
        for (char before = '{'; byteAt(text, at) == before; before = ',') {
            int nameStart = skipSpace(text, at + 1);
            int nameEnd = endOfName(text, nameStart);
            int value = afterColon(text, nameEnd);
            int end = endOfValue(text, value);
            if (end == NOT_PLAIN) {
                break;
            }
            found = Arrays.equals(text, nameStart + 1, nameEnd - 1, name, 0, name.length) ? value : found;
            at = skipSpace(text, end);
            if (byteAt(text, at) == '}') {
                return found;
            }
        }
        return NOT_PLAIN;
    }

    /** The offset after the value that begins at {@code at}. Like the other steps, it passes {@link #NOT_PLAIN} on. */
    public static int endOfValue(byte[] text, int at) {
        return endOfValue(text, at, 0);
    }

    private static int endOfValue(byte[] text, int at, int depth) {
        return switch (byteAt(text, at)) {
            case '"' -> endOfString(text, at, true);
            case '{' -> endOfContainer(text, at, '}', depth + 1);
            case '[' -> endOfContainer(text, at, ']', depth + 1);
            case 't' -> endOfWord(text, at, "true");
            case 'f' -> endOfWord(text, at, "false");
            case 'n' -> endOfWord(text, at, "null");
            default -> endOfNumber(text, at);
        };
    }

    private static int endOfContainer(byte[] text, int start, char closer, int depth) {
        if (depth > MAX_DEPTH) {
            return NOT_PLAIN;
        }
        int at = skipSpace(text, start + 1);
        for (boolean more = byteAt(text, at) != closer; more; ) {
            int value = closer == '}' ? afterColon(text, endOfName(text, at)) : at;
            at = skipSpace(text, endOfValue(text, value, depth));
            more = byteAt(text, at) == ',';
            at = more ? skipSpace(text, at + 1) : at;
        }
        return byteAt(text, at) == closer ? at + 1 : NOT_PLAIN;
    }

    private static int endOfName(byte[] text, int start) {
        int end = byteAt(text, start) == '"' ? endOfString(text, start, false) : NOT_PLAIN;
        return end - start > MAX_TOKEN_BYTES ? NOT_PLAIN : end;
    }

    private static int afterColon(byte[] text, int nameEnd) {
        int colon = skipSpace(text, nameEnd);
        return byteAt(text, colon) == ':' ? skipSpace(text, colon + 1) : NOT_PLAIN;
    }

    private static int endOfString(byte[] text, int start, boolean mayEscape) {
        for (int at = start + 1; at != NOT_PLAIN; ) {
            at = skipOrdinaryWords(text, at);
            int next = byteAt(text, at);
            if (next == '"') {
                return at + 1;
            } else if (next == '\\') {
                at = mayEscape ? endOfEscape(text, at) : NOT_PLAIN;
            } else if (next > Byte.MAX_VALUE) {
                at = endOfNonAscii(text, at);
            } else {
                at = next < ' ' ? NOT_PLAIN : at + 1;
            }
        }
        return NOT_PLAIN;
    }

    /** Goes eight bytes at a time up to a quote, a backslash, a control character, a byte beyond ASCII, or the last few bytes. */
    private static int skipOrdinaryWords(byte[] text, int start) {
        int at = start;
        for (; at <= text.length - Long.BYTES; at += Long.BYTES) {
            long word = (long) WORDS.get(text, at);
            // Each difference sets a byte's high bit where it goes below zero. A borrow spoils only later bytes.
            long special = word
                    | (word - ' ' * EACH_BYTE)
                    | ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
                    | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE);
            long highBits = special & (EACH_BYTE << 7);
            if (highBits != 0) {
                return at + Long.numberOfTrailingZeros(highBits) / Byte.SIZE;
            }
        }
        return at;
    }

    private static int endOfEscape(byte[] text, int backslash) {
        int letter = byteAt(text, backslash + 1);
        if (letter != 'u') {
            return "\"\\/bfnrt".indexOf(letter) < 0 ? NOT_PLAIN : backslash + 2;
        }
        int end = backslash + 6;
        for (int at = backslash + 2; at < end; at++) {
            if (!HexFormat.isHexDigit(byteAt(text, at))) {
                return NOT_PLAIN;
            }
        }
        return end;
    }

    private static int endOfNonAscii(byte[] text, int start) {
        int end = start;
        while (byteAt(text, end) > Byte.MAX_VALUE) {
            end++;
        }
        return Utf8.isWellFormed(text, start, end - start) ? end : NOT_PLAIN;
    }

    private static int endOfWord(byte[] text, int start, String word) {
        for (int index = 0; index < word.length(); index++) {
            if (byteAt(text, start + index) != word.charAt(index)) {
                return NOT_PLAIN;
            }
        }
        return start + word.length();
    }

    private static int endOfNumber(byte[] text, int start) {
        int at = byteAt(text, start) == '-' ? start + 1 : start;
        at = byteAt(text, at) == '0' ? at + 1 : endOfDigits(text, at);
        if (byteAt(text, at) == '.') {
            at = endOfDigits(text, at + 1);
        }
        if (byteAt(text, at) == 'e' || byteAt(text, at) == 'E') {
            int sign = byteAt(text, at + 1);
            at = endOfDigits(text, sign == '+' || sign == '-' ? at + 2 : at + 1);
        }
        return at - start > MAX_TOKEN_BYTES ? NOT_PLAIN : at;
    }

    private static int endOfDigits(byte[] text, int start) {
        int at = start;
        while (byteAt(text, at) >= '0' && byteAt(text, at) <= '9') {
            at++;
        }
        return at == start ? NOT_PLAIN : at;
    }

    private static int skipSpace(byte[] text, int start) {
        int at = start;
        for (int next = byteAt(text, at); next == ' ' || next == '\n' || next == '\r' || next == '\t'; ) {
            next = byteAt(text, ++at);
        }
        return at;
    }

    private static int byteAt(byte[] text, int at) {
        return at >= 0 && at < text.length ? Byte.toUnsignedInt(text[at]) : END;
    }
}
