package dev.tidelock.keys;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes and reads {@code NAME@INDEX}. Each method takes a connector's name, or {@code CONNECTOR/PORT}. */
public final class PartitionNames {
    /** In place of an index: the name is not a partition's. */
    public static final int NONE = -1;

    private static final Pattern NAME = Pattern.compile("([^/@]+)@(0|[1-9]\\d{0,3})(/.*)?", Pattern.DOTALL);

    private PartitionNames() {}

    /** {@code orders/in} and 3 give {@code orders@3/in}. */
    public static String of(String whole, int index) {
        int slash = whole.indexOf('/');
        return slash < 0 ? whole + "@" + index : whole.substring(0, slash) + "@" + index + whole.substring(slash);
    }

    public static int indexOf(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches() ? Integer.parseInt(parts.group(2)) : NONE;
    }

    /** {@code orders@3/in} gives {@code orders/in}, and any other name itself. */
    public static String wholeOf(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches() ? parts.group(1) + name.substring(parts.end(2)) : name;
    }
}
