package dev.tidelock.cluster.api;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests that change which servers hold what. */
public final class Membership {
    private Membership() {}

    /** With {@code undo}, the server takes copies again. */
    public record Drain(String server, boolean undo) {}

    /** Has a server lead nothing. With {@code undo}, it leads again. */
    public record Demote(String server, boolean undo) {}

    /** Forgets a server. */
    public record Remove(String server) {}

    /**
     * Restarts a shard, or the catalog (shard 0), from the copy on {@code server} and any other that still answers. A shard of which none
     * does starts there empty.
     *
     * @param all in place of {@code shard} and {@code server}: every shard that cannot go on by itself
     * @param confirm accept the risk; without it the request is refused, with a message that states the risk
     * @param risk that message, if the request is to be refused again unless the risk is still the same
     */
    public record Recover(
            @Nullable Integer shard,
            @Nullable String server,
            boolean all,
            boolean confirm,
            @Nullable String risk) {
        /** How a statement of the risk ends. */
        public static final String CONFIRM = " Confirm to go on";

        public Recover {
            checkArgument(
                    all == (shard == null) && all == (server == null),
                    "give either the fields 'shard' and 'server', or 'all'");
        }

        public Recover(int shard, String server, boolean confirm) {
            this(shard, server, false, confirm, null);
        }
    }

    /**
     * What a recovery did.
     *
     * @param server the one that the request named
     * @param connectors those that may have lost something
     */
    public record Recovered(@Nullable String server, List<Integer> shards, List<String> connectors, String message) {}

    /** Goes on from folders that were all put back or copied. Without {@code confirm} it is refused, and says what it would do. */
    public record Adopt(boolean confirm) {}

    /** The new cluster's id, the servers that it began with, and those that were not there. */
    public record Adopted(String cluster, List<String> servers, List<String> missing, String message) {}

    /** What was done, in words. */
    public record Reply(String server, String message) {}
}
