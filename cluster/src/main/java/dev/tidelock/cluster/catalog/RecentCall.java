package dev.tidelock.cluster.catalog;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the latest calls that asked the catalog for a change. They take turns in a fixed number of its rows.
 *
 * @param number counts the calls, from 0
 * @param version of the catalog when it began
 * @param id a digest of all that the call said, and the version that it gave its subject
 * @param subject what it changes
 * @param work once it has found something to do, the lines that tell what
 * @param refusal if it ended with nothing changed
 * @param reply packed, if it ended well
 */
public record RecentCall(
        long number,
        long version,
        String id,
        String subject,
        @Nullable List<String> work,
        @Nullable Refusal refusal,
        @Nullable ByteString reply) {
    public static final int KEPT = 256;

    /** The oldest first. */
    public static List<RecentCall> in(Catalog catalog) {
        return catalog.facts().table(Fact.CALL).stream()
                .sorted(Comparator.comparingLong(RecentCall::number))
                .toList();
    }

    public RecentCall working(List<String> lines) {
        return new RecentCall(number, version, id, subject, lines, null, null);
    }

    public RecentCall refused(Refusal how) {
        return new RecentCall(number, version, id, subject, null, how, null);
    }

    public RecentCall answered(ByteString packed) {
        return new RecentCall(number, version, id, subject, null, null, packed);
    }

    /** The row that it takes. */
    int slot() {
        return (int) (number % KEPT);
    }
}
