package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/** Requests that change which servers hold what. */
public final class Membership {
    private Membership() {}

    /** With {@code undo}, the server takes copies again. */
    public record Drain(String server, boolean undo) {}

    /** Forgets a server. */
    public record Remove(String server) {}

    /**
     * Restarts a shard, or the catalog (shard 0), from the copy on {@code server} and any other that still answers. A shard of which none
     * does starts there empty.
     *
     * @param confirm accept the risk; without it the request is refused, with a message that states the risk
     * @param risk that message, if the request is to be refused again unless the risk is still the same
     */
    public record Recover(
            @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL)
            int shard,

            String server,
            boolean confirm,
            @Nullable String risk) {
        /** How a statement of the risk ends. */
        public static final String CONFIRM = " Confirm to go on";

        public Recover(int shard, String server, boolean confirm) {
            this(shard, server, confirm, null);
        }
    }

    /** What was done, in words. */
    public record Reply(String server, String message) {}
}
