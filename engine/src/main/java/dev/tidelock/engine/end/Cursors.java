package dev.tidelock.engine.end;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.store.Ledger;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The places of a {@link Dispenser}'s clients among its items, which a seek can set. */
public interface Cursors {
    /** How a search stands. */
    sealed interface Finding {}

    record Found(long offset) implements Finding {}

    /** The seek cannot be made. {@code oldest} is the offset of the first item that is kept. */
    record Refused(Problem problem, String reason, long oldest) implements Finding {
        public String message() {
            return problem == Problem.GONE ? reason + "; the oldest offset is " + oldest : reason;
        }
    }

    /** Looks for the offset that a seek means. */
    interface Search {
        /** What it finds holds until the end of the input. Null if it must wait for the disk, after which it runs {@code again}. */
        @Nullable
        Finding proceed(Runnable again);
    }

    Search search(String client, Seek seek);

    /** The part must be running. */
    void set(String client, long offset, String where);

    /** The offset of the first item that is kept. */
    long oldest();

    /** The client's takes up to this seq were settled before it became a subscriber, and so by what the port had before this log. */
    long foreignThrough(String client);

    /** The offset that the next item will get. */
    long next();

    /** The offset of that chunk's first item. Empty unless some of the kept items lie there. */
    OptionalLong originOf(Chunk chunk);

    /** Empty if the client has none. */
    String filterOf(String client);

    /** Says where a client's kept outcomes are. The function gives null for one that has none. */
    void keepsOutcomesIn(Function<String, @Nullable Ledger> ledgers);

    /** See {@link dev.tidelock.engine.Session#subscribe}. The part must be running. Returns why not, or null. */
    @Nullable
    String subscribe(String client, boolean holds, List<Integer> partitions);

    /** Those that it has named in {@link #subscribe}. */
    List<Integer> partitionsOf(String client);

    /** Empty unless the client is a subscriber. */
    OptionalLong offsetOf(String client);
}
