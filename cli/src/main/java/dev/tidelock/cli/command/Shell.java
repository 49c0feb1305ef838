package dev.tidelock.cli.command;

import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes words so that a POSIX shell reads them back unchanged. */
final class Shell {
    /** {@link Output} would print these as escapes, which a shell does not undo. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]+");

    private Shell() {}

    static String quote(String word) {
        if (word.matches("[A-Za-z0-9_./:,=@+-]+")) {
            return word;
        }
        return UNPRINTABLE
                .matcher("'" + word.replace("'", "'\\''") + "'")
                .replaceAll(found -> Matcher.quoteReplacement("'\"$(printf '" + octal(found.group()) + "')\"'"));
    }

    private static String octal(String text) {
        StringBuilder escapes = new StringBuilder();
        for (byte next : text.getBytes(StandardCharsets.UTF_8)) {
            escapes.append("\\%03o".formatted(next));
        }
        return escapes.toString();
    }
}
