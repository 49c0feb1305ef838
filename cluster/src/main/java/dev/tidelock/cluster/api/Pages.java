package dev.tidelock.cluster.api;

import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Wildcard;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How the answers that list connectors stay small, however many there are. */
public final class Pages {
    /** The most connectors in one answer. */
    public static final int SIZE = 2000;

    /** From this level of formats on, servers ask each other only for what a page needs. */
    public static final int LEVEL = 3;

    private Pages() {}

    /** Without a pattern, every name matches. A partition also matches by its connector's name. */
    public static Predicate<String> matching(@Nullable String pattern) {
        if (pattern == null) {
            return _ -> true;
        }
        var wildcard = new Wildcard(pattern);
        return name -> wildcard.matches(name) || wildcard.matches(PartitionNames.wholeOf(name));
    }
}
