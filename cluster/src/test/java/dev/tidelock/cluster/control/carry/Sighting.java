package dev.tidelock.cluster.control.carry;

import com.google.common.base.CharMatcher;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a port got of one item in one value. A value is a list of <i>traces</i>. Each has a digit that filters read, a capital
 * that names its item, and then a small letter for each expression that it has passed, and a digit for each delay.
 *
 * @param marks the letters of each of the item's traces
 * @param waited the seconds of the trace that was delayed longest
 */
record Sighting(String port, char item, List<String> marks, int waited) {
    static final Value TOKEN = Value.json("[\"1-\"]");

    private static final Pattern TRACE = Pattern.compile("\"\\d([A-Z])(\\w*)\"");
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    static Value item(int kind, char name) {
        return Value.json("[\"" + kind + name + "\"]");
    }

    /** Whether any expression of a {@link Sketch} fails on it. */
    static boolean mayBeBad(Value value) {
        return value.toString().startsWith("[\"2");
    }

    /** Of each trace in turn. */
    static Stream<Character> items(Value value) {
        return TRACE.matcher(value.toString())
                .results()
                .map(trace -> trace.group(1).charAt(0));
    }

    static List<Sighting> in(String port, Value value) {
        return TRACE
                .matcher(value.toString())
                .results()
                .collect(Collectors.groupingBy(
                        trace -> trace.group(1).charAt(0),
                        TreeMap::new,
                        Collectors.mapping(trace -> trace.group(2), Collectors.toList())))
                .entrySet()
                .stream()
                .map(own -> new Sighting(
                        port,
                        own.getKey(),
                        own.getValue().stream().map(DIGIT::removeFrom).toList(),
                        own.getValue().stream()
                                .mapToInt(Sighting::seconds)
                                .max()
                                .orElseThrow()))
                .toList();
    }

    private static int seconds(String trace) {
        return DIGIT.retainFrom(trace).chars().map(Character::getNumericValue).sum();
    }
}
