package dev.tidelock.automaton;

import com.google.common.math.LongMath;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Screens regular expressions. The library measures one only after compiling it, and {@code ((a{1000}){1000}){1000}}
 * compiles to more than a heap holds.
 */
final class Regexes {
    static final String TOO_LARGE = "the regular expression repeats too much";

    private static final long MAX_UNROLLED_CHARACTERS = 500_000;

    /** A count after a group, or after a quotation (which may be empty), can multiply other counts. */
    private static final Pattern COUNT = Pattern.compile("(\\)|\\\\E)?\\{(\\d{1,9})(?:,(\\d{1,9})?)?}");

    private Regexes() {}

    /** Errs on the side of refusing: it does not work out which groups are nested. */
    static boolean isSafeToCompile(String regex) {
        long ofGroups = 1;
        long ofOneCharacter = 1;
        for (Matcher count = COUNT.matcher(regex); count.find(); ) {
            long times = Math.max(1, Long.parseLong(count.group(count.group(3) == null ? 2 : 3)));
            if (count.group(1) == null) {
                ofOneCharacter = Math.max(ofOneCharacter, times);
            } else {
                ofGroups = LongMath.saturatedMultiply(ofGroups, times);
            }
        }
        return LongMath.saturatedMultiply(ofGroups, ofOneCharacter * regex.length()) <= MAX_UNROLLED_CHARACTERS;
    }
}
