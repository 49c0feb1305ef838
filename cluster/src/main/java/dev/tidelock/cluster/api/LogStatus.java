package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidelock.engine.PartReport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A log keeps the offsets from {@code oldest} to before {@code next}.
 *
 * @param slowest some of its subscribers, the furthest behind first, and throwaways last
 */
public record LogStatus(long oldest, long next, int subscribers, List<Subscriber> slowest) {
    /**
     * One subscriber.
     *
     * @param lag the items that it has not acknowledged, and those from its offset on, whether or not they pass its filter
     * @param lagMs about how long ago the first of those came
     * @param lastFailure of its filter, under the shard's present leader
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Subscriber(
            String client,
            long offset,
            long lag,
            long lagMs,
            boolean throwaway,
            @Nullable String where,
            @Nullable String lastFailure) {}

    /** Null unless that end stands for a log. */
    public static @Nullable LogStatus of(PartReport.@Nullable EndReport end, int mostListed) {
        PartReport.Log log =
                end == null || end.keyed() == null ? null : end.keyed().log();
        if (log == null) {
            return null;
        }
        List<Subscriber> slowest = log.slowest().stream()
                .limit(mostListed)
                .map(each -> new Subscriber(
                        each.client(),
                        each.offset(),
                        each.lag(),
                        each.lagMillis(),
                        each.throwaway(),
                        each.where(),
                        each.lastFailure()))
                .toList();
        return new LogStatus(log.oldest(), log.next(), log.subscribers(), slowest);
    }

    /** The one that holds the log's oldest item, or else the one that lags most. */
    public Optional<Subscriber> laggard() {
        return slowest.stream().findFirst().filter(first -> !first.throwaway() && first.lag() > 0);
    }
}
