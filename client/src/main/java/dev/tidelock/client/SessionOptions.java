package dev.tidelock.client;

import dev.tidelock.keys.PartitionNames;
import java.util.Set;
import java.util.UUID;

/**
 * Who a writer or reader is, and how it numbers its operations.
 *
 * @param forgetOnClose whether closing erases the client from the port, provided that nothing would be lost
 * @param firstSeq the number of the first operation, or 0 to go on from where the cluster says the client was
 * @param window how many operations may be unanswered or, for a reader, unacknowledged
 * @param shared whether other sessions may use the name at once. Such a session never says {@code done}.
 * @param random whether each session draws a name of its own, in place of {@code client}
 * @param expires whether the name is a worker's, which the cluster erases once the session is gone
 * @param confirms see {@link #confirming}
 * @param stays see {@link #staying}
 * @param partitions those to use, or the empty set for all
 * @param takesAhead see {@link #takingAhead}
 */
public record SessionOptions(
        String client,
        boolean forgetOnClose,
        long firstSeq,
        int window,
        boolean shared,
        boolean random,
        boolean expires,
        boolean confirms,
        boolean stays,
        Set<Integer> partitions,
        boolean takesAhead) {
    public static final int MAX_WINDOW = 32_768;

    /** How far the cluster lets a {@code seq} run ahead of {@code done}. */
    public static final int KEPT_OUTCOMES = 2 * MAX_WINDOW;

    private static final String RANDOM_PREFIX = "tmp-";
    private static final String EPHEMERAL_PREFIX = RANDOM_PREFIX + "ephemeral-";

    public SessionOptions {
        if (client.isEmpty()) {
            throw new IllegalArgumentException("a client's name cannot be empty");
        }
        if (firstSeq < 0) {
            throw new IllegalArgumentException("seq starts at 1, so it cannot be " + firstSeq);
        }
        if (window < 1 || window > MAX_WINDOW) {
            throw new IllegalArgumentException("the window must be from 1 to " + MAX_WINDOW + ", not " + window);
        }
        partitions = Set.copyOf(partitions);
        if (partitions.stream().anyMatch(index -> index < 0)) {
            throw new IllegalArgumentException("partitions count from 0, so they cannot be " + partitions);
        }
    }

    public SessionOptions(
            String client, boolean forgetOnClose, long firstSeq, int window, boolean shared, boolean random) {
        this(client, forgetOnClose, firstSeq, window, shared, random, false);
    }

    public SessionOptions(
            String client,
            boolean forgetOnClose,
            long firstSeq,
            int window,
            boolean shared,
            boolean random,
            boolean expires) {
        this(client, forgetOnClose, firstSeq, window, shared, random, expires, false, false, Set.of(), !forgetOnClose);
    }

    /**
     * A durable name. Opening it ends the name's other sessions on the port. A writer goes on at its next {@code seq};
     * a reader first gets again the items that it had not acknowledged.
     */
    public static SessionOptions named(String client) {
        return new SessionOptions(client, false, 0, MAX_WINDOW, false, false).staying(true);
    }

    /** A random name for each session, which is erased when the session closes. */
    public static SessionOptions throwaway() {
        return new SessionOptions(randomName(), true, 1, MAX_WINDOW, false, true);
    }

    /** A name that has never been used and never will be again. It is erased when the session closes. */
    public static SessionOptions throwaway(String client) {
        return new SessionOptions(client, true, 1, MAX_WINDOW, false, false);
    }

    /**
     * Numbers the operations from {@code seq}. Those that the cluster has already seen are repeats, and get their first
     * outcomes. Unless the session is shared, it gives up the outcomes before {@code seq}.
     */
    public SessionOptions startingAt(long seq) {
        if (seq == 0) {
            throw new IllegalArgumentException("seq starts at 1, so it cannot be 0");
        }
        return new SessionOptions(
                client, forgetOnClose, seq, window, shared, random, expires, confirms, stays, partitions, takesAhead);
    }

    public SessionOptions withWindow(int window) {
        return new SessionOptions(
                client,
                forgetOnClose,
                firstSeq,
                window,
                shared,
                random,
                expires,
                confirms,
                stays,
                partitions,
                takesAhead);
    }

    /** Leaves other sessions of this name alone and every outcome kept, as a request over HTTP does. */
    public SessionOptions keepingOutcomes() {
        return new SessionOptions(
                client, false, firstSeq, window, true, random, false, confirms, stays, partitions, takesAhead);
    }

    /**
     * Whether saved requests wait on when the connection closes, as it does when a proxy ends it or the process dies. They do for a
     * {@linkplain #named named} client, and closing the session withdraws them either way.
     */
    public SessionOptions staying(boolean stays) {
        return new SessionOptions(
                client,
                forgetOnClose,
                firstSeq,
                window,
                shared,
                random,
                expires,
                confirms,
                stays,
                partitions,
                takesAhead);
    }

    /** For a reader of jobs: a retry that it takes counts only once the buffer's {@code result} has had its ticket. */
    public SessionOptions confirming() {
        return new SessionOptions(
                client, forgetOnClose, firstSeq, window, shared, random, expires, true, stays, partitions, takesAhead);
    }

    /** Uses only these of the connector's partitions. Sessions of one name do not end each other if they share none. */
    public SessionOptions inPartitions(Set<Integer> indexes) {
        if (indexes.isEmpty()) {
            throw new IllegalArgumentException("a session needs at least one partition");
        }
        return new SessionOptions(
                client, forgetOnClose, firstSeq, window, shared, random, expires, confirms, stays, indexes, takesAhead);
    }

    /**
     * Whether a take waits at all partitions at once. It may then bring an item from each, and the surplus stays under the
     * reader's name. A {@linkplain #named named} reader does so. Any other asks the partitions in turn, which is slower.
     * That will not do before a {@code lossy} or a priority: there a named reader takes ahead all the same, and a throwaway one's takes are rejected.
     */
    public SessionOptions takingAhead(boolean ahead) {
        return new SessionOptions(
                client, forgetOnClose, firstSeq, window, shared, random, expires, confirms, stays, partitions, ahead);
    }

    /** Whether the library has drawn the name, so that nobody will come back under it. */
    boolean isNameless() {
        return forgetOnClose && client.startsWith(RANDOM_PREFIX);
    }

    /** Whether opening ends the name's other sessions. */
    boolean resumes() {
        return !forgetOnClose && !shared;
    }

    /**
     * Whether a shared writer's numbers may be those of earlier puts, which another count or key would send elsewhere to fire again.
     * One that names its partition finds their outcomes there.
     */
    boolean replaysAt(String port) {
        return shared && firstSeq > 0 && partitions.isEmpty() && PartitionNames.indexOf(port) == PartitionNames.NONE;
    }

    /** A worker's name, which the cluster erases by itself once the session is gone. */
    static SessionOptions ephemeral() {
        return new SessionOptions(EPHEMERAL_PREFIX + UUID.randomUUID(), true, 1, MAX_WINDOW, false, false, true)
                .confirming();
    }

    /** A worker's handlers would idle while a follower catches up. */
    boolean acceptsFeeds() {
        return !shared && !expires;
    }

    SessionOptions forOneSession() {
        return random
                ? new SessionOptions(
                        randomName(),
                        forgetOnClose,
                        firstSeq,
                        window,
                        shared,
                        false,
                        false,
                        confirms,
                        stays,
                        partitions,
                        takesAhead)
                : this;
    }

    private static String randomName() {
        return RANDOM_PREFIX + UUID.randomUUID();
    }
}
