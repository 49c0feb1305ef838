package dev.tidelock.engine.end;

import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The places of a {@link Dispenser}'s clients among its items, which a seek can set. */
public interface Cursors {
    /** How a search stands. */
    sealed interface Finding {}

    record Found(long offset) implements Finding {}

    /** The seek cannot be made. {@code oldest} is the offset of the first item that is kept. */
    record Refused(Problem problem, String reason, long oldest) implements Finding {}

    /** Looks for the offset that a seek means. */
    interface Search {
        /** What it finds holds until the end of the input. Null if it must wait for the disk, after which it runs {@code again}. */
        @Nullable
        Finding proceed(Runnable again);
    }

    Search search(String client, Seek seek);

    /** The part must be running. */
    void set(String client, Seek seek, long offset);

    /** See {@link dev.tidelock.engine.Session#subscribe}. The part must be running. Returns why not, or null. */
    @Nullable
    String subscribe(String client, boolean holds, List<Integer> partitions);

    /** Those that it has named in {@link #subscribe}. */
    List<Integer> partitionsOf(String client);

    /** Empty unless the client is a subscriber. */
    OptionalLong offsetOf(String client);
}
