package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.shard.query.HistoryQueries;
import dev.tidelock.cluster.shard.query.HistoryQueries.Found;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.Completion;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.model.Connector;
import dev.tidelock.model.TimesOfDay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges the answers of a history's parts as they come, and keeps no more of them than one page shows. */
final class HistoryPage {
    /** A page ends with the step that brings it to so much. */
    static final long BYTES = 1L << 20;

    /** A step that its part has not sent, since it is too large for an answer among many. */
    record Withheld(int source, HistoryQueries.Withheld step) {}

    private record Held(String connector, HistoryQueries.Step step) {}

    private final HistoryRequest wanted;
    private final List<Held> steps = new ArrayList<>();
    private long bytes;
    private long newestTime;

    /** The answers so far have all steps up to this place, or all if it is null. */
    private @Nullable Place reached;

    private @Nullable Withheld withheld;

    HistoryPage(HistoryRequest wanted) {
        this.wanted = wanted;
    }

    /** No later step can be in this page, so a further part need not look for any. */
    long lastTime() {
        return reached == null ? wanted.untilTime() : Math.min(wanted.untilTime(), reached.time());
    }

    void add(int source, String connector, Found found) {
        newestTime = Math.max(newestTime, found.newestTime());
        if (found.reached() != null && (reached == null || found.reached().compareTo(reached) < 0)) {
            reached = found.reached();
            withheld = found.withheld() == null ? null : new Withheld(source, found.withheld());
        }
        found.steps().forEach(step -> steps.add(new Held(connector, step)));
        steps.removeIf(held -> reached != null && held.step.place().compareTo(reached) > 0);
        steps.sort(Comparator.comparing(held -> held.step.place()));
        int count = 0;
        for (bytes = 0; count < steps.size() && hasRoomAfter(count); count++) {
            bytes += steps.get(count).step.textBytes();
        }
        if (count < steps.size()) {
            steps.subList(count, steps.size()).clear();
            reached = steps.getLast().step.place();
            withheld = null;
        }
    }

    /** Null unless that step comes next, and the page has room for another. */
    @Nullable
    Withheld awaited() {
        return hasRoomAfter(steps.size()) ? withheld : null;
    }

    /** The answer lacks that step if it has gone meanwhile. */
    void addAwaited(String connector, Found found) {
        reached = Objects.requireNonNull(withheld).step.place();
        found.steps().forEach(step -> steps.add(new Held(connector, step)));
    }

    History.Page show(boolean asText) {
        return new History.Page(
                steps.stream().map(held -> show(held, asText)).toList(),
                reached == null ? null : wanted.next(reached, newestTime));
    }

    private boolean hasRoomAfter(int count) {
        return count < wanted.limit() && bytes < BYTES;
    }

    private static History.Step show(Held held, boolean asText) {
        Place place = held.step.place();
        return new History.Step(
                Long.toHexString(place.step()),
                TimesOfDay.format(held.step.atMillis()),
                held.step.entries().stream()
                        .map(entry -> show(held.connector, entry, asText))
                        .toList());
    }

    private static History.Entry show(String connector, HistoryQueries.Entry entry, boolean asText) {
        boolean aside = entry.kind() == Completion.Kind.ASIDE;
        Queries.Item value = Objects.requireNonNullElse(entry.value(), new Queries.Item("null", false));
        return new History.Entry(
                entry.kind().name().toLowerCase(Locale.ROOT),
                connector + "/" + (aside ? Connector.DEAD_LETTER : entry.end()),
                aside ? null : entry.client(),
                aside ? null : entry.seq(),
                value.json(asText),
                aside ? entry.end() : null,
                value.opaque(),
                entry.value() == null);
    }
}
