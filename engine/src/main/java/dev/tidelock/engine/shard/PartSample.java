package dev.tidelock.engine.shard;

import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps an idle part's report for {@link Parts#sample}, until the part has news. A report that changes with time alone is not kept. */
final class PartSample {
    private static final long LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private @Nullable PartReport kept;
    private long takenNanos;

    PartReport of(AssembledPart part) {
        long nowNanos = part.live.context.nowNanos;
        if (kept != null && !part.live.hasNews && nowNanos - takenNanos < LIFE_NANOS) {
            return kept;
        }
        PartReport report = Inspection.report(part);
        kept = !report.frozen() && report.ends().stream().allMatch(PartSample::isAtRest) ? report : null;
        takenNanos = nowNanos;
        part.live.hasNews = false;
        return report;
    }

    private static boolean isAtRest(PartReport.EndReport end) {
        boolean ages = !end.kind().port() && end.kind() != End.Kind.CELL && end.waiting() > 0;
        return !ages
                && end.contents() == null
                && !end.overLimit()
                && end.storageLimit() == null
                && end.closedToNewClients() == null;
    }
}
