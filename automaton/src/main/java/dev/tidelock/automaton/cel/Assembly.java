package dev.tidelock.automaton.cel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.tidelock.keys.JsonScanner;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An expression that only puts items, or fields of them, into lists and maps. If the items are small and spelled as {@link Items#encode} spells them, its result
 * is made of their text. That takes a tenth of the time of parsing, evaluating and encoding.
 */
final class Assembly {
    private static final int MOST_BYTES = 512;
    private static final int MOST_SLOTS = 64;
    private static final int MOST_FIELDS = 32;
    private static final int MOST_DIGITS = 18;
    private static final int OTHERWISE = -1;
    private static final List<byte[]> WORDS =
            Stream.of("true", "false", "null").map(word -> word.getBytes(UTF_8)).toList();

    /** An argument, or with a {@code field} a part of it, and the text before it. */
    private static final class Slot {
        final byte[] before;
        final int argument;
        final byte @Nullable [] field;

        Slot(String before, int argument, @Nullable String field) {
            this.before = before.getBytes(UTF_8);
            this.argument = argument;
            this.field = field == null ? null : field.getBytes(UTF_8);
        }
    }

    private final List<Slot> slots = new ArrayList<>();
    private String rest = "";

    private Assembly() {}

    /** Null if it has another shape. */
    static @Nullable Assembly of(CelExpr syntax, List<String> variables) {
        Assembly assembly = new Assembly();
        return assembly.add(syntax, variables) && !assembly.rest.isEmpty() && assembly.slots.size() <= MOST_SLOTS
                ? assembly
                : null;
    }

    /** Null if the library must be asked. */
    @Nullable
    Value apply(Value[] arguments) {
        int bytes = 0;
        for (Value argument : arguments) {
            if (argument.opaque() || argument.size() > MOST_BYTES || endOf(argument.array(), 0) != argument.size()) {
                return null;
            }
            bytes += argument.size();
        }
        ByteString.Output result = ByteString.newOutput(bytes + 32);
        for (Slot slot : slots) {
            byte[] text = arguments[slot.argument].array();
            int start = slot.field == null ? 0 : JsonScanner.findField(text, slot.field);
            if (start < 0) {
                return null;
            }
            result.write(slot.before, 0, slot.before.length);
            result.write(text, start, (slot.field == null ? text.length : endOf(text, start)) - start);
        }
        for (int at = 0; at < rest.length(); at++) {
            result.write(rest.charAt(at));
        }
        return new Value(result.toByteString(), false);
    }

    private boolean add(CelExpr part, List<String> variables) {
        return switch (part.getKind()) {
            case IDENT -> addSlot(part, null, variables);
            case SELECT ->
                !part.select().testOnly()
                        && addSlot(part.select().operand(), part.select().field(), variables);
            case LIST -> addList(part.list(), variables);
            case MAP -> addMap(part.map(), variables);
            default -> false;
        };
    }

    private boolean addSlot(CelExpr variable, @Nullable String field, List<String> variables) {
        int argument = variables.indexOf(variable.identOrDefault().name());
        slots.add(new Slot(rest, argument, field));
        rest = "";
        return argument >= 0;
    }

    private boolean addList(CelExpr.CelList list, List<String> variables) {
        String mark = "[";
        for (CelExpr element : list.elements()) {
            rest += mark;
            mark = ",";
            if (!add(element, variables)) {
                return false;
            }
        }
        rest += "]";
        return !list.elements().isEmpty() && list.optionalIndices().isEmpty();
    }

    private boolean addMap(CelExpr.CelMap map, List<String> variables) {
        Set<String> names = new HashSet<>();
        for (CelExpr.CelMap.Entry entry : map.entries()) {
            CelConstant key = entry.key().constantOrDefault();
            if (entry.optionalEntry()
                    || key.getKind() != CelConstant.Kind.STRING_VALUE
                    || !key.stringValue().matches("[\\w -]{0,64}")) {
                return false;
            }
            rest += (names.isEmpty() ? "{" : ",") + '"' + key.stringValue() + "\":";
            if (!names.add(key.stringValue()) || !add(entry.value(), variables)) {
                return false;
            }
        }
        rest += "}";
        return !names.isEmpty();
    }

    /** Where the value ends, if it has no spaces, escapes, fractions or repeated names. */
    private static int endOf(byte[] text, int start) {
        return switch (at(text, start)) {
            case '"' -> endOfString(text, start);
            case '[' -> endOfList(text, start);
            case '{' -> endOfMap(text, start);
            case '0' -> start + 1;
            case '-' -> endOfDigits(text, start + 1);
            case 't', 'f', 'n' -> endOfWord(text, start);
            default -> endOfDigits(text, start);
        };
    }

    private static int endOfString(byte[] text, int start) {
        int end = start + 1;
        while (at(text, end) >= ' ' && text[end] != '"' && text[end] != '\\') {
            end++;
        }
        return at(text, start) == '"' && at(text, end) == '"' ? end + 1 : OTHERWISE;
    }

    private static int endOfDigits(byte[] text, int start) {
        int end = start;
        while (at(text, end) >= '0' && text[end] <= '9') {
            end++;
        }
        return end > start && end - start <= MOST_DIGITS && text[start] != '0' ? end : OTHERWISE;
    }

    private static int endOfWord(byte[] text, int start) {
        for (byte[] word : WORDS) {
            if (Arrays.equals(word, 0, word.length, text, start, Math.min(text.length, start + word.length))) {
                return start + word.length;
            }
        }
        return OTHERWISE;
    }

    private static int endOfList(byte[] text, int start) {
        if (at(text, start + 1) == ']') {
            return start + 2;
        }
        int end = start;
        do {
            end = endOf(text, end + 1);
        } while (at(text, end) == ',');
        return at(text, end) == ']' ? end + 1 : OTHERWISE;
    }

    private static int endOfMap(byte[] text, int start) {
        if (at(text, start + 1) == '}') {
            return start + 2;
        }
        int[] names = new int[MOST_FIELDS];
        int count = 0;
        int end = start;
        do {
            int colon = endOfString(text, end + 1);
            if (count == MOST_FIELDS || at(text, colon) != ':') {
                return OTHERWISE;
            }
            for (int earlier = 0; earlier < count; earlier++) {
                if (Arrays.equals(text, end + 1, colon, text, names[earlier], names[earlier] + colon - end - 1)) {
                    return OTHERWISE;
                }
            }
            names[count++] = end + 1;
            end = endOf(text, colon + 1);
        } while (at(text, end) == ',');
        return at(text, end) == '}' ? end + 1 : OTHERWISE;
    }

    /** Negative outside the text, and for what is not ASCII. */
    private static int at(byte[] text, int index) {
        return index >= 0 && index < text.length ? text[index] : OTHERWISE;
    }
}
