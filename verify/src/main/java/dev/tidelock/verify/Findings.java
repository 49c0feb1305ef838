package dev.tidelock.verify;

import java.util.List;

/**
 * The result of a check.
 *
 * @param undecided what the check could not settle, and why; these are not violations
 */
public record Findings(List<Violation> violations, List<String> undecided) {
    /** The number to report as {@code violations}. */
    public long count() {
        return violations.stream().mapToLong(Violation::count).sum();
    }

    /** Whether the check settled everything and found nothing. */
    public boolean clean() {
        return violations.isEmpty() && undecided.isEmpty();
    }
}
