package dev.tidelock.cli.command;

import dev.tidelock.model.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Results go to stdout, as text or as one line of JSON; everything else goes to stderr. */
final class Output {
    @Option(names = "--json", description = "Print the result as JSON.")
    boolean json;

    void report(Object result, Runnable asText) {
        if (json) {
            line(Json.write(result).toStringUtf8());
        } else {
            asText.run();
        }
    }

    static void line(String text) {
        System.out.println(printable(text));
    }

    /** As {@link #line}, but the text has its own line breaks. */
    static void text(String text) {
        System.out.print(printable(text));
    }

    static void note(String text) {
        System.err.println(printable(text));
    }

    static void noteIfUnconfirmed(boolean unconfirmed) {
        if (unconfirmed) {
            note("Unconfirmed: the catalog did not answer the server that was asked. Connectors may have been deployed,"
                    + " changed or undeployed without its knowing. Ask another with --cluster.");
        }
    }

    /** Unless there are no items, prints a blank line and aligned columns. Headings are parted by commas. */
    static <T> void table(String headings, List<T> items, Function<T, Object[]> cells) {
        if (items.isEmpty()) {
            return;
        }
        line("");
        List<List<String>> rows = new ArrayList<>(List.of(List.of(headings.split(","))));
        for (T item : items) {
            List<String> row = new ArrayList<>();
            for (Object cell : cells.apply(item)) {
                row.add(cell == null ? "-" : cell.toString());
            }
            rows.add(row);
        }
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        for (List<String> row : rows) {
            StringBuilder text = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                text.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            line(text.toString().stripTrailing());
        }
    }

    /** In JSON a line break can only be white space, so replacing it changes no value. */
    static String oneLine(String json) {
        // Searching is several times quicker than replacing nothing.
        return json.indexOf('\n') < 0 && json.indexOf('\r') < 0
                ? json
                : json.replace('\n', ' ').replace('\r', ' ');
    }

    static String count(long number, String noun) {
        return "%,d %s%s".formatted(number, noun, number == 1 ? "" : "s");
    }

    /** The first few names, and how many more there are. */
    static String some(List<String> names, int most) {
        return names.size() <= most
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, most)) + " and " + (names.size() - most) + " more";
    }

    /** Names and values come from other people, and must not be able to steer the terminal. */
    private static String printable(String text) {
        StringBuilder safe = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (Character.isISOControl(next) && next != '\n' && next != '\t') {
                safe.append("\\u%04x".formatted((int) next));
            } else {
                safe.append(next);
            }
        }
        return safe.toString();
    }

    static @Nullable String percent(@Nullable Double share) {
        return share == null ? null : "%,.0f%%".formatted(100 * share);
    }
}
