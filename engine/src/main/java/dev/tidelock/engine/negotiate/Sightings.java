package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.Value;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Waits} from holding steps back for a step that no item takes. Where a step depends on a source's item, the source counts as
 * a partner only once it has been seen with an item that suits the request.
 */
final class Sightings {
    /** The sources whose items a request's step depends on, and the ends that have suited it since the ticket. */
    private record Watch(List<Integer> sources, Set<Integer> suited, long sinceTicket) {}

    private final View view;
    private final ToLongFunction<Lane> passedSince;

    /** By the request's end, in the order of their turns. */
    private final SequencedMap<LiveEnd, Watch> watches = new LinkedHashMap<>(0);

    Sightings(View view, ToLongFunction<Lane> passedSince) {
        this.view = view;
        this.passedSince = passedSince;
    }

    boolean isEmpty() {
        return watches.isEmpty();
    }

    /** Notes what the step shows, and returns whether all that it supposes has been seen. Items that are held elsewhere may never be, so they count. */
    boolean confirm(Lane request, Prospects.Candidate step) {
        if (!settles(step, request)) {
            return false;
        }
        Watch last = watches.remove(request.end);
        List<Integer> sources = step.guessedSources();
        if (sources.isEmpty()) {
            return true;
        }
        long since = passedSince.applyAsLong(request);
        Set<Integer> suited = last != null && last.sinceTicket == since ? last.suited : new HashSet<>();
        step.ends().stream()
                .filter(end -> view.end(end).kind().source() && view.end(end).hasSupply())
                .filter(end -> !sources.contains(end))
                .forEach(suited::add);
        watches.put(request.end, new Watch(sources, suited, since));
        return sources.stream().allMatch(end -> suited.contains(end) || isOutOfSight(view.end(end)));
    }

    /** The sources among those ends whose items may not suit the request. */
    List<Integer> sifted(Lane request, List<Integer> ends) {
        try {
            return given(request, ends, Map.of(), new WorkLimit(view))
                    .leanCandidate(request.end.viewIndex)
                    .map(Prospects.Candidate::guessedSources)
                    .orElse(List.of());
        } catch (Patience.RanOut _) {
            return List.of();
        }
    }

    /** Whether the partner's item could serve the request, with any at the other ends. So does one that costs too much to judge. */
    boolean suits(Lane request, List<Integer> ends, Lane partner, Patience limit) {
        int source = partner.end.viewIndex;
        try {
            return given(request, ends, Map.of(source, partner.item(partner.cursor)), limit)
                    .candidate(request.end.viewIndex, step -> step.ends().contains(source) && settles(step, request))
                    .isPresent();
        } catch (Patience.RanOut _) {
            return true;
        }
    }

    /** A partner's bad item goes alone. */
    private static boolean settles(Prospects.Candidate step, Lane request) {
        return step.badEnd().orElse(request.end.viewIndex) == request.end.viewIndex;
    }

    /** Whether its items that could suit are not shown here. */
    private static boolean isOutOfSight(LiveEnd end) {
        return end.custody != Custody.HERE && !isSieved(end);
    }

    static boolean isSieved(LiveEnd end) {
        return end instanceof MirrorEnd mirror && mirror.want == Messages.Loans.Want.WATCH_SIEVED;
    }

    /** Of the other sources, only those among the ends have an item: the given one, or any. */
    private Prospects given(Lane request, List<Integer> ends, Map<Integer, Value> items, Patience limit) {
        Outlook outlook = new Outlook(view) {
            @Override
            public boolean ready(int end) {
                return super.ready(end)
                        && (end == request.end.viewIndex
                                || items.containsKey(end)
                                || !view.end(end).kind().source());
            }

            @Override
            public @Nullable Value item(int end, int choice) {
                return !items.containsKey(end) ? super.item(end, choice) : choice == 0 ? items.get(end) : null;
            }
        };
        return view.scope.prospects().given(outlook, Set.copyOf(ends)::contains, limit);
    }

    /** For items that cost too much to judge. */
    void supposeSuited(Lane request) {
        Watch watch = watches.get(request.end);
        if (watch != null) {
            watch.suited.addAll(watch.sources);
        }
    }

    /** Of the next so many requests, shows those for which there is now an item to judge, while the judge says that it has time. */
    void showNext(int most, Predicate<Lane> judge) {
        for (int left = Math.min(most, watches.size()); left > 0; left--) {
            Map.Entry<LiveEnd, Watch> first = watches.pollFirstEntry();
            Lane request = first.getKey().first();
            Watch watch = first.getValue();
            if (request != null && passedSince.applyAsLong(request) == watch.sinceTicket) {
                watches.put(request.end, watch);
                if (watch.sources.stream()
                                .anyMatch(end -> !watch.suited.contains(end)
                                        && view.end(end).hasSupply())
                        && !judge.test(request)) {
                    return;
                }
            }
        }
    }
}
