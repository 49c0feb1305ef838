package dev.tidelock.engine;

import dev.tidelock.model.End;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One part as its leader sees it.
 *
 * @param whyAsleep null unless it is {@linkplain ShardState#lead halted} or does not {@linkplain PartMemory fit}
 * @param drained frozen, with no round unfinished and no item on its way to a half that it has not agreed with
 * @param outOfStep a buffer's halves disagree about what was saved. If that lasts, one of their shards has lost records.
 * @param inDoubt prepared rounds that wait for their decision
 * @param steps those decided here since the term began
 * @param historyBytes null unless it records its steps, or has inherited some
 */
public record PartReport(
        String connector,
        long deployment,
        @Nullable String whyAsleep,
        boolean frozen,
        boolean drained,
        boolean outOfStep,
        int inDoubt,
        long steps,
        List<EndReport> ends,
        List<Blockage> blockages,
        @Nullable Long historyBytes) {
    /** Release 0.5.0 reports no blockages. */
    public PartReport {
        blockages = Objects.requireNonNullElse(blockages, List.of());
    }

    /**
     * A step has failed on stored items, none of which is shown to be at fault. They stay until an operator acts, or another step takes one.
     *
     * @param holders the buffers' reading ends and the cells, which may be on other shards
     * @param expression empty if the step is too large
     * @param refusedPut whether the step had a put, which may have been the one at fault
     */
    public record Blockage(int region, List<String> holders, String expression, String error, boolean refusedPut) {}

    /** Whether it holds no item and meets no limit, so that time alone changes nothing in this report. */
    public boolean rests() {
        return ends.stream()
                .allMatch(end -> (end.kind().port() || end.kind() == End.Kind.CELL || end.waiting() == 0)
                        && end.contents() == null
                        && !end.overLimit()
                        && end.storageLimit() == null
                        && end.closedToNewClients() == null);
    }

    /**
     * One end.
     *
     * @param flowed steps that used it since the term began
     * @param flowedBytes of the values in those uses
     * @param refused puts that were refused for their items since the term began
     * @param lastRefusal the cause of the last of those
     * @param waiting operations at a port, items in a buffer as this end knows them, or 1 for a cell whose content is
     *     not its initial one
     * @param heldBytes of the items in a buffer as this end knows them, or of a cell's content
     * @param capacity of a buffer; otherwise 0
     * @param fullness of a buffer, from 0 to 1: the greater of the shares of its places and of its bytes that are in use
     * @param overLimit whether it holds as many bytes as it may
     * @param storageLimit of a buffer, if it has met one, or of a port, if the history has
     * @param delay at the end by which a buffer's items leave the shard, if they are a backlog
     * @param nextItem for a half of a split buffer, the number of the next item that it will store; both count alike
     * @param clients of a port
     * @param closedToNewClients why a port turns new clients away; null if it does not
     * @param contents at a keyed buffer's first output, which reports for all of it: what it holds, in words
     * @param groups whether {@code waiting} counts the groups of a join
     * @param items as {@code waiting}, but a group counts as its items
     * @param keyed at a keyed buffer's first output; null from release 0.5.0
     */
    public record EndReport(
            int region,
            End.Kind kind,
            String name,
            long flowed,
            long flowedBytes,
            long refused,
            @Nullable String lastRefusal,
            long waiting,
            long heldBytes,
            int capacity,
            double fullness,
            boolean overLimit,
            @Nullable StorageLimit storageLimit,
            @Nullable Delay delay,
            @Nullable Long nextItem,
            List<ClientReport> clients,
            @Nullable String closedToNewClients,
            @Nullable String contents,
            boolean groups,
            long items,
            @Nullable Keyed keyed) {}

    /**
     * What only a keyed buffer has. The counts are since the term began.
     *
     * @param hasKeys whether it can be searched by key
     */
    public record Keyed(
            boolean hasKeys,
            long failedJobs,
            long expiredLeases,
            long lateGroups,
            long unclaimedItems,
            @Nullable Log log) {}

    /**
     * A log keeps the offsets from {@code oldest} to before {@code next}.
     *
     * @param slowest the first {@link #MOST_LISTED} of its subscribers, the furthest behind first
     * @param filterFailures items on which a subscriber's filter has failed since the term began
     */
    public record Log(long oldest, long next, int subscribers, List<Subscriber> slowest, long filterFailures) {
        public static final int MOST_LISTED = 256;
    }

    /**
     * One subscriber of a log.
     *
     * @param lag the items that it has not acknowledged, and those from its offset on, whether or not they pass its filter
     * @param lagMillis the age of the first of those. It may be a second, or a tenth, too much.
     * @param lastFailure of its filter, since the term began
     */
    public record Subscriber(
            String client,
            long offset,
            long lag,
            long lagMillis,
            boolean throwaway,
            @Nullable String where,
            @Nullable String lastFailure) {}

    /**
     * How a backlog stands.
     *
     * @param growthPerSecond in items; null until it has been measured
     * @param heldBack whether its writers wait for something other than places
     */
    public record Delay(long oldestMillis, @Nullable Double growthPerSecond, boolean heldBack) {}

    /**
     * Outcomes are kept for {@code done < seq < nextSeq}.
     *
     * @param missingSeq the operation that has not arrived although later ones wait for it, or 0
     */
    public record ClientReport(String client, long done, long nextSeq, int waiting, long missingSeq, long keptBytes) {}
}
