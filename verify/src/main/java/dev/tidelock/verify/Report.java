package dev.tidelock.verify;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects findings. It keeps a few examples of each kind, and only counts the rest. */
final class Report {
    private static final int EXAMPLES_KEPT = 20;

    private final Map<Violation.Kind, List<Violation>> violations = new EnumMap<>(Violation.Kind.class);
    private final List<String> undecided = new ArrayList<>();

    @FormatMethod
    void add(Violation.Kind kind, long count, String format, @Nullable Object... arguments) {
        if (count > 0) {
            add(new Violation(kind, count, String.format(Locale.ROOT, format, arguments)));
        }
    }

    synchronized void add(Violation violation) {
        List<Violation> examples = violations.computeIfAbsent(violation.kind(), _ -> new ArrayList<>());
        if (examples.size() < EXAMPLES_KEPT) {
            examples.add(violation);
        } else {
            Violation last = examples.removeLast();
            examples.add(new Violation(last.kind(), last.count() + violation.count(), last.text()));
        }
    }

    void add(Findings findings) {
        findings.violations().forEach(this::add);
        findings.undecided().forEach(this::undecided);
    }

    synchronized void undecided(String why) {
        if (undecided.size() < EXAMPLES_KEPT) {
            undecided.add(why);
        } else if (undecided.size() == EXAMPLES_KEPT) {
            undecided.add("more is undecided than is listed here");
        }
    }

    synchronized Findings findings() {
        return new Findings(violations.values().stream().flatMap(List::stream).toList(), List.copyOf(undecided));
    }
}
