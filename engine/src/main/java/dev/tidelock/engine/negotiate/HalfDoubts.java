package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.FarHalf;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.RackLane;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Counter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets steps of an uncut region rest on a split buffer's being full. The region notes what its ends have, asks the
 * {@linkplain FarHalf other half}, and fires nothing until that answers. The answer is out of date when it comes, so the steps that
 * follow take effect in the past, when it was true. They go on for as long as each was possible then.
 */
final class HalfDoubts {
    /** What a step has of one end. A sink that drops its item has no lane, and nor has a cell or a reason. */
    private record Use(LiveEnd end, @Nullable Lane lane, long index, Rack.@Nullable Held pick) {}

    private final View view;
    private final Region region;
    private final boolean applies;
    private @Nullable Past past;

    HalfDoubts(View view, Region region) {
        this.view = view;
        this.region = region;
        applies = region.mayRelyOnHalves() && region.bufferEnds.stream().anyMatch(end -> end.farHalf() != null);
    }

    boolean isIdle() {
        return past == null;
    }

    boolean awaitsAnswers() {
        return past != null && past.awaitsAnswers();
    }

    /** Whether the step, which would otherwise fire now, must be sought again after an answer. */
    boolean holdsBack(Step step) {
        if (!applies) {
            return false;
        }
        boolean passes = view.attempts.passesItemOver(step);
        List<Use> uses = IntStream.range(0, step.size())
                .mapToObj(index -> use(step, index))
                .toList();
        // A rack's choice rests on all that the region lacks.
        List<LiveEnd> reasons = passes
                ? view.ends().toList()
                : uses.stream().filter(use -> use.lane() == null).map(Use::end).toList();
        if (past != null && past.admits(uses, reasons, step.partners() > 0)) {
            return false;
        }
        finish();
        List<LiveEnd> lacking = reasons.stream().filter(HalfDoubts::lacks).toList();
        if (!lacking.isEmpty()) {
            past = new Past(uses, lacking);
            region.backdateTo(past.ticket);
            region.context.count(Counter.HALVES_ASKED);
            if (!past.awaitsAnswers()) {
                lacking.forEach(LiveEnd::changed);
            }
        }
        return past != null;
    }

    void noteFired() {
        if (past != null) {
            past.keepAhead();
        }
    }

    /** Later steps take effect when they fire. */
    void finish() {
        if (past != null) {
            past = null;
            region.backdateTo(Region.PRESENT);
        }
    }

    private static boolean lacks(LiveEnd end) {
        return end.first() == null && end.farHalf() != null;
    }

    private Use use(Step step, int index) {
        LiveEnd end = view.end(step.involved(index));
        if (index >= step.uses()) {
            return new Use(end, null, 0, step.pick(end.viewIndex));
        }
        Lane lane = end.kind().source() ? view.finder.lane(end.viewIndex, step.choice(index)) : end.first();
        return new Use(end, lane, lane == null ? 0 : lane.cursor, step.pick(end.viewIndex));
    }

    /** The region as it was when it asked. */
    private final class Past {
        final long ticket = region.context.ticket();

        private final List<LiveEnd> asked;
        private final Map<Lane, Long> limits = new HashMap<>();
        private final int[] stirs =
                view.ends().mapToInt(end -> end.history.stirs).toArray();

        /** The step that the search found then, until one fires. It stands whatever has come and gone since, so none can starve. */
        private @Nullable List<Use> found;

        private List<Use> last = List.of();

        /** Once steps have used what came to this half later, they take effect when it was answered, of which the others' answers say nothing. */
        private @Nullable LiveEnd later;

        Past(List<Use> found, List<LiveEnd> asked) {
            this.found = found;
            this.asked = asked;
            view.ends().forEach(end -> {
                for (int choice = 0; choice < end.freeLanes; choice++) {
                    Lane lane = requireNonNull(end.choice(choice));
                    limits.put(lane, lane instanceof RackLane rack ? rack.numberLimit() : lane.limit());
                }
            });
            asked.forEach(end -> requireNonNull(end.farHalf()).ask(ticket));
        }

        boolean awaitsAnswers() {
            return asked.stream().anyMatch(end -> requireNonNull(end.farHalf()).isAwaited(ticket));
        }

        boolean admits(List<Use> uses, List<LiveEnd> reasons, boolean hasPartners) {
            List<Use> newer = uses.stream().filter(use -> !wasThere(use)).toList();
            List<LiveEnd> lateHalves = Stream.concat(
                            Stream.ofNullable(later), newer.stream().map(Use::end))
                    .distinct()
                    .toList();
            boolean isFound = uses.equals(found);
            boolean fits = lateHalves.size() <= 1
                    && (isFound || !hasPartners)
                    && newer.stream()
                            .allMatch(use -> use.index() < answer(use.end()).orElse(Long.MIN_VALUE))
                    && reasons.stream()
                            .allMatch(end -> lacks(end)
                                    ? lateHalves.stream().allMatch(end::equals) && isConfirmed(end)
                                    : isFound || lateHalves.contains(end) || isUnstirred(end));
            if (fits) {
                found = null;
                last = uses;
                later = lateHalves.isEmpty() ? null : lateHalves.getFirst();
            }
            return fits;
        }

        /** A lane that has been served keeps its place before those that came later, or the first of them would end these steps. */
        void keepAhead() {
            for (Use use : last) {
                Lane lane = use.lane();
                if (lane != null && use.pick() == null && lane.cursor < limits.getOrDefault(lane, Long.MIN_VALUE)) {
                    lane.backdateTo(ticket);
                }
            }
        }

        private boolean wasThere(Use use) {
            long number = use.pick() == null ? use.index() : use.pick().number;
            return use.lane() == null || number < limits.getOrDefault(use.lane(), Long.MIN_VALUE);
        }

        private boolean isConfirmed(LiveEnd half) {
            return half.lanes().stream()
                    .allMatch(lane -> lane.cursor >= answer(half).orElse(Long.MAX_VALUE));
        }

        private boolean isUnstirred(LiveEnd end) {
            return end.history.stirs == stirs[end.viewIndex];
        }

        private OptionalLong answer(LiveEnd end) {
            FarHalf far = end.farHalf();
            return far == null ? OptionalLong.empty() : far.limit(ticket);
        }
    }
}
