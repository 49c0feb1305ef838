package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Obstacle;
import dev.tidelock.engine.end.Aside;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds what keeps an end from flowing. That can take many searches, so it is always done {@link Aside}. */
public final class Inquiry {
    /** Whoever asks waits a second for the answer. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final Finding SLOW = new Finding(
            new Obstacle(
                    Obstacle.Kind.STRUCTURE,
                    -1,
                    -1,
                    "each step takes long to find, since the expressions are costly or many waiting items must be tried together"),
            null);

    /** An obstacle, with its end if it is one. */
    public record Finding(Obstacle obstacle, @Nullable LiveEnd end) {}

    private final Consumer<List<Finding>> answer;
    private boolean answered;

    private Inquiry(Consumer<List<Finding>> answer) {
        this.answer = answer;
    }

    static void start(Region region, View view, LiveEnd end, Consumer<List<Finding>> answer) {
        int index = end.viewIndex;
        Snapshot seen = new Snapshot(view);
        boolean slow = view.finder.isSlow();
        Inquiry inquiry = new Inquiry(answer);
        Aside<List<Obstacle>> search = new Aside<>(
                patience -> view.automaton.explain(index, seen, patience),
                obstacles -> inquiry.conclude(
                        obstacles == null || (obstacles.isEmpty() && slow)
                                ? List.of(SLOW)
                                : findings(view, obstacles)));
        // A search that waits for a core or for memory notices only later that it is cancelled.
        region.context.timers.after(PATIENCE_NANOS, () -> {
            search.cancel();
            inquiry.conclude(List.of(SLOW));
        });
        search.start(region);
    }

    private void conclude(List<Finding> findings) {
        if (!answered) {
            answered = true;
            answer.accept(findings);
        }
    }

    private static List<Finding> findings(View view, List<Obstacle> obstacles) {
        return obstacles.stream()
                .map(found -> new Finding(found, found.kind() == Obstacle.Kind.END ? view.end(found.end()) : null))
                .toList();
    }
}
