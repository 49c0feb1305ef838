package dev.tidelock.engine.shard;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.turn.Context;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the parts for {@link Admin#sample}, so that a sweep costs what has happened and not what is deployed. It takes all that have
 * news. The others' reports change only with time, or with a limit of the whole shard, so they take turns, the stalest first.
 */
final class PartSampler {
    // A part takes about 20 microseconds, and every step waits for the piece. A long sweep has larger pieces, so that
    // it ends in time.
    private static final int FEWEST_AT_ONCE = 32;
    private static final int MOST_AT_ONCE = 500;
    private static final int PIECES_IN_A_SWEEP = 12;

    private static final int MOST_AGEING_IN_A_SWEEP = 2000;
    private static final int MOST_RESTING_IN_A_SWEEP = 200;
    private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Context context;
    private final LongFunction<@Nullable AssembledPart> parts;
    private final SequencedSet<Long> due = new LinkedHashSet<>();
    private final Set<Long> ageing = new LinkedHashSet<>();

    /** When each was last reported on. */
    private final Map<Long, Long> resting = new LinkedHashMap<>();

    private int atOnce;

    PartSampler(Context context, LongFunction<@Nullable AssembledPart> parts) {
        this.context = context;
        this.parts = parts;
    }

    Admin.Sample next() {
        if (due.isEmpty()) {
            beginSweep();
        }
        List<PartReport> reports = new ArrayList<>();
        List<Long> gone = new ArrayList<>();
        for (int i = 0; i < atOnce && !due.isEmpty(); i++) {
            long deployment = due.removeFirst();
            ageing.remove(deployment);
            resting.remove(deployment);
            context.news.remove(deployment);
            AssembledPart part = parts.apply(deployment);
            if (part == null) {
                gone.add(deployment);
            } else {
                part.run(() -> reports.add(report(part)));
            }
        }
        return new Admin.Sample(reports, gone, due.isEmpty());
    }

    private void beginSweep() {
        due.addAll(context.news);
        Iterables.addAll(due, Iterables.limit(ageing, MOST_AGEING_IN_A_SWEEP));
        resting.entrySet().stream()
                .takeWhile(part -> context.nowNanos - part.getValue() >= REST_NANOS)
                .limit(MOST_RESTING_IN_A_SWEEP)
                .forEach(part -> due.add(part.getKey()));
        atOnce = Math.clamp(due.size() / PIECES_IN_A_SWEEP + 1, FEWEST_AT_ONCE, MOST_AT_ONCE);
    }

    private PartReport report(AssembledPart part) {
        PartReport report = Inspection.report(part);
        part.live.awaitNews();
        if (report.rests() && (!report.frozen() || !part.live.isAlive())) {
            resting.put(report.deployment(), context.nowNanos);
        } else {
            ageing.add(report.deployment());
        }
        return report;
    }
}
