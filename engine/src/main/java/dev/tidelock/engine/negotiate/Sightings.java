package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToLongFunction;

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

    /** Notes what the step shows, and returns whether all that it supposes has been seen. Items that are held elsewhere may never be, so they count. */
    boolean confirm(Lane request, Prospects.Candidate step) {
        Watch last = watches.remove(request.end);
        List<Integer> sources = step.guessedSources();
        if (sources.isEmpty()) {
            return true;
        }
        long since = passedSince.applyAsLong(request);
        Set<Integer> suited = last != null && last.sinceTicket == since ? last.suited : new HashSet<>();
        step.ends().stream()
                .filter(end -> view.end(end).kind().source() && view.end(end).hasSupply())
                .forEach(suited::add);
        watches.put(request.end, new Watch(sources, suited, since));
        return sources.stream().allMatch(end -> suited.contains(end) || view.end(end).custody != Custody.HERE);
    }

    /** For items that cost too much to judge. */
    void supposeSuited(Lane request) {
        Watch watch = watches.get(request.end);
        if (watch != null) {
            watch.suited.addAll(watch.sources);
        }
    }

    /** Of the next so many requests, the first for which there is now an item to judge. */
    Optional<Lane> next(int most) {
        for (int left = Math.min(most, watches.size()); left > 0; left--) {
            Map.Entry<LiveEnd, Watch> first = watches.pollFirstEntry();
            Lane request = first.getKey().first();
            Watch watch = first.getValue();
            if (request != null && passedSince.applyAsLong(request) == watch.sinceTicket) {
                watches.put(request.end, watch);
                if (watch.sources.stream()
                        .anyMatch(end ->
                                !watch.suited.contains(end) && view.end(end).hasSupply())) {
                    return Optional.of(request);
                }
            }
        }
        return Optional.empty();
    }
}
