package dev.tidelock.automaton.cel;

import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The equivalence classes of one field's contents: no {@linkplain Comparisons comparison} with the given constants tells two of a
 * class apart. They are false, true, each string, all other strings, each number, and each interval beside those.
 */
public final class FieldClasses {
    /** What only the library can judge has no class. */
    public static final int NONE = -1;

    private static final int OTHER_STRINGS = 2;

    public final String field;
    private final String[] strings;
    private final double[] numbers;

    public FieldClasses(String field, Collection<Object> constants) {
        this.field = field;
        strings = constants.stream()
                .filter(String.class::isInstance)
                .map(String.class::cast)
                .sorted()
                .distinct()
                .toArray(String[]::new);
        numbers = constants.stream()
                .filter(Double.class::isInstance)
                .mapToDouble(Double.class::cast)
                .sorted()
                .distinct()
                .toArray();
    }

    public int count() {
        return firstOfNumbers() + 2 * numbers.length + 1;
    }

    public int of(@Nullable Object content) {
        if (content instanceof Boolean truth) {
            return truth ? 1 : 0;
        }
        if (content instanceof String text) {
            return OTHER_STRINGS + Math.max(0, Arrays.binarySearch(strings, text) + 1);
        }
        double number = Comparisons.plain(content);
        if (Double.isNaN(number)) {
            return NONE;
        }
        int found = Arrays.binarySearch(numbers, number);
        return firstOfNumbers() + (found >= 0 ? 2 * found + 1 : 2 * ~found);
    }

    private int firstOfNumbers() {
        return OTHER_STRINGS + strings.length + 1;
    }
}
