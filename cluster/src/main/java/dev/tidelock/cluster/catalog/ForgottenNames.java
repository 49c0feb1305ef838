package dev.tidelock.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import dev.tidelock.cluster.ClusterException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The undeployed names whose clients' marks an operator has erased. Nothing would keep their old requests from firing again, so
 * a deploy under such a name must be asked for. The catalog's settings keep a short hash of each, in a fixed number of rows.
 */
public final class ForgottenNames {
    private static final String SETTING = "forgotten-";
    private static final int ROW_DIGITS = 2;
    private static final int DIGITS = 16;

    private ForgottenNames() {}

    public static void add(Edit edit, String name) {
        edit.set(key(name), row(edit.base(), name) + entry(name));
    }

    /** Refuses a forgotten name, unless it is to be reused. It then counts as forgotten no longer. */
    public static void admit(Edit edit, String name, boolean reuse) {
        String row = row(edit.base(), name);
        if (!row.contains(entry(name))) {
            return;
        }
        if (!reuse) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "the clients of " + name
                            + " were forgotten, so their old requests could fire again; choose another name, or accept that with --reuse");
        }
        edit.set(key(name), row.replace(entry(name), ""));
    }

    /** Adds a backup's names to the cluster's own. One that runs in the backup counts as forgotten no longer. */
    static void restore(Edit edit, Catalog backup) {
        Map<String, Set<String>> rows = new HashMap<>();
        Stream.of(edit.base(), backup)
                .flatMap(catalog -> catalog.settings()
                        .startingAt(SETTING)
                        .takeWhile(row -> row.getKey().startsWith(SETTING)))
                .forEach(row -> Splitter.fixedLength(entry("").length())
                        .omitEmptyStrings()
                        .split(row.getValue().value())
                        .forEach(rows.computeIfAbsent(row.getKey(), _ -> new TreeSet<>())::add));
        backup.connectors()
                .forEach(name -> rows.getOrDefault(key(name), new TreeSet<>()).remove(entry(name)));
        rows.forEach((key, entries) -> edit.set(key, String.join("", entries)));
    }

    private static String row(Catalog catalog, String name) {
        return Strings.nullToEmpty(catalog.settings().get(key(name)));
    }

    private static String key(String name) {
        return SETTING + hash(name).substring(0, ROW_DIGITS);
    }

    private static String entry(String name) {
        return hash(name).substring(ROW_DIGITS, DIGITS) + " ";
    }

    private static String hash(String name) {
        return Hashing.sha256().hashString(name, UTF_8).toString();
    }
}
