package dev.tidelock.cluster.control.term;

import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Passes on how long servers have been missing, from the catalog's leader to whichever copy leads next. Otherwise each
 * election would restart the wait for their replacement. It is not in the catalog, whose changes go to every server.
 */
public final class Absences {
    private static final Duration TELL_EVERY = Duration.ofSeconds(1);

    /** For each server that is silent or has no usable disk, for how long. */
    public record Report(Map<String, Long> millis) {}

    private static final Method<Report, Boolean> TELL = new Method<>("absences", Report.class, Boolean.class);

    private final Calls calls;
    private final Duration shelfLife;

    // Guarded by this.
    private Report last = new Report(Map.of());
    private long lastAtNanos;
    private Deadline nextTelling = Deadline.after(Duration.ZERO);

    /** A report older than {@code shelfLife} is ignored: this copy has missed those that came after it. */
    public Absences(Calls calls, Duration shelfLife) {
        this.calls = calls;
        this.shelfLife = shelfLife;
    }

    public void serve() {
        calls.serve(TELL, report -> {
            keep(report);
            return true;
        });
    }

    private synchronized void keep(Report report) {
        last = report;
        lastAtNanos = Time.nanos();
    }

    /** For the leader to call regularly, with the catalog's copies. It sends nothing while nobody is missing. */
    public synchronized void tell(List<String> copies, Supplier<Report> absences) {
        if (!nextTelling.passed()) {
            return;
        }
        nextTelling = Deadline.after(TELL_EVERY);
        Report report = absences.get();
        if (!report.millis().isEmpty() || !last.millis().isEmpty()) {
            copies.forEach(copy -> {
                var _ = calls.start(copy, TELL, report, TELL_EVERY);
            });
        }
    }

    /** For each server that the last leader missed, since when, on this server's clock. */
    public synchronized Map<String, Long> sinceNanos() {
        Map<String, Long> since = new HashMap<>();
        if (Time.nanos() - lastAtNanos < shelfLife.toNanos()) {
            last.millis()
                    .forEach((server, millis) -> since.put(
                            server, lastAtNanos - Duration.ofMillis(millis).toNanos()));
        }
        return since;
    }
}
