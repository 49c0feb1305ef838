package dev.tidelock.automaton.cel;

import com.google.common.math.LongMath;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Screens regular expressions. The library measures one only after compiling it, but {@code ((a{1000}){1000}){1000}}
 * compiles to more than a heap holds, and deep nesting overflows the stack.
 */
final class Regexes {
    static final String TOO_LARGE = "the regular expression is too long, or repeats too much";
    static final String NO_CASE =
            "a regular expression that ignores case cannot name U+1C80 to U+1C88, even in a range";

    private static final int MAX_CHARACTERS = 4096;
    private static final long MAX_UNROLLED_CHARACTERS = 500_000;

    /** A count after a group, or after a quotation (which may be empty), can multiply other counts. */
    private static final Pattern COUNT = Pattern.compile("(\\)|\\\\E)?\\{(\\d{1,9})(?:,(\\d{1,9})?)?}");

    private static final Pattern IGNORES_CASE = Pattern.compile("\\(\\?[msU]*i");
    private static final Pattern CODE_POINT = Pattern.compile("\\\\x\\{0*(\\p{XDigit}{1,5}|10\\p{XDigit}{4})}");

    /** RE2J looks for these letters' other cases in a loop that never ends. */
    private static final Pattern ENDLESS_LETTER =
            Pattern.compile("[\\x{1c80}-\\x{1c88}]|[\\x{0}-\\x{1c7f}]-\\\\?[\\x{1c80}-\\x{10ffff}]");

    private Regexes() {}

    /** Why the library must not be given this pattern, or null. Errs on the side of refusing. */
    static @Nullable String problem(String regex) {
        if (regex.length() > MAX_CHARACTERS || unrolledCharacters(regex) > MAX_UNROLLED_CHARACTERS) {
            return TOO_LARGE;
        }
        return IGNORES_CASE.matcher(regex).find()
                        && ENDLESS_LETTER.matcher(spelledOut(regex)).find()
                ? NO_CASE
                : null;
    }

    private static String spelledOut(String regex) {
        return CODE_POINT
                .matcher(regex)
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
    }

    /** An upper bound: it does not work out which groups are nested. */
    static long unrolledCharacters(String regex) {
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
        return LongMath.saturatedMultiply(ofGroups, ofOneCharacter * regex.length());
    }
}
