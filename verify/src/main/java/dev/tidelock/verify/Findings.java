package dev.tidelock.verify;

import java.util.Collection;
import java.util.List;

/**
 * The result of a check.
 *
 * @param undecided what the check could not settle, and why; these are not violations
 */
public record Findings(List<Violation> violations, List<String> undecided) {
    /** All the findings together, with a few examples of each kind. */
    public static Findings of(Collection<Findings> parts) {
        Report report = new Report();
        parts.forEach(report::add);
        return report.findings();
    }

    /** The number to report as {@code violations}. */
    public long count() {
        return violations.stream().mapToLong(Violation::count).sum();
    }

    /** Whether the check settled everything and found nothing. */
    public boolean clean() {
        return violations.isEmpty() && undecided.isEmpty();
    }
}
