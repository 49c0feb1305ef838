package dev.tidelock.cluster.admin;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.keys.PartitionNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Asks a question of each partition of a connector, and gives one answer. */
record PartitionQuestions(List<Deployment> partitions, Calls calls) {
    private static final int AT_ONCE = 64;
    private static final int MOST_CAUSES = 100;

    /** A page has the letters of one partition. Its {@code next} is an index, an {@code @}, and any place within that one. */
    Dead.Page listDead(Dead.Listing request, BiFunction<Deployment, Dead.Listing, Dead.Page> list) {
        List<String> place = Splitter.on('@').limit(2).splitToList(Objects.requireNonNullElse(request.after(), "0@"));
        Integer from = Ints.tryParse(place.getFirst());
        if (from == null || place.size() < 2) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, "`after` must be the `next` of a page");
        }
        for (Deployment row : partitions) {
            int index = indexOf(row);
            if (index < from) {
                continue;
            }
            String after = index == from ? Strings.emptyToNull(place.getLast()) : null;
            Dead.Page page = list.apply(row, new Dead.Listing(row.name(), after, request.asText()));
            if (!page.letters().isEmpty()) {
                return new Dead.Page(
                        page.letters().stream().map(letter -> letter.in(index)).toList(),
                        page.next() == null ? (index + 1) + "@" : index + "@" + page.next());
            }
        }
        return new Dead.Page(List.of(), null);
    }

    /** A cause that several share comes once. The backlogs are left to `status`. */
    Why.Reply why(String port, Function<Deployment, Why.Reply> ask) {
        Map<Why.Cause, RangeSet<Integer>> causes = new LinkedHashMap<>();
        List<Why.Reply> replies = each(ask);
        for (int place = 0; place < replies.size(); place++) {
            Deployment row = partitions.get(place);
            String whole = PartitionNames.wholeOf(row.name());
            for (Why.Cause cause : replies.get(place).causes()) {
                var shared = new Why.Cause(
                        cause.kind(),
                        cause.name(),
                        cause.server(),
                        cause.text().replace(row.name(), whole),
                        cause.client());
                causes.computeIfAbsent(shared, _ -> TreeRangeSet.create())
                        .add(Range.closedOpen(indexOf(row), indexOf(row) + 1));
            }
        }
        return new Why.Reply(
                port,
                causes.entrySet().stream()
                        .limit(MOST_CAUSES)
                        .map(entry -> in(entry.getKey(), entry.getValue()))
                        .toList(),
                List.of(),
                replies.getFirst().unconfirmed());
    }

    Runnable trace(BiFunction<String, Consumer<Trace.Step>, Runnable> start, Consumer<Trace.Step> listener) {
        List<Runnable> ends =
                calls.all(partitions, row -> start.apply(row.name(), step -> listener.accept(step.in(indexOf(row)))));
        return () -> ends.forEach(Runnable::run);
    }

    private <R> List<R> each(Function<Deployment, R> ask) {
        return Lists.partition(partitions, AT_ONCE).stream()
                .flatMap(some -> calls.all(some, ask).stream())
                .toList();
    }

    private static Why.Cause in(Why.Cause cause, RangeSet<Integer> indexes) {
        return new Why.Cause(
                cause.kind(),
                cause.name(),
                cause.server(),
                "in " + PartitionStatus.inWords(indexes) + ": " + cause.text(),
                cause.client());
    }

    private static int indexOf(Deployment row) {
        return PartitionNames.indexOf(row.name());
    }
}
