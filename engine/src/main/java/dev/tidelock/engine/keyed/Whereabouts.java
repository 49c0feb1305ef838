package dev.tidelock.engine.keyed;

import dev.tidelock.engine.buffer.Arrival;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one look of an {@link AttemptSearch} has found at the ports, and what follows from that. */
final class Whereabouts {
    enum Fate {
        /** It may lie in a buffer on its way to a worker, or a part has yet to answer. It keeps its lease. */
        OPEN,
        /** It has missed the workers, and a new ticket may not. It is given again for free. */
        MISSED,
        /** A take has got it, or it can get to none. It counts. */
        SPENT,
        /** It is in no buffer, and nothing has told where it went. It counts, unless a step that moves it was in doubt. */
        GONE
    }

    /** @param said the last that its part has said */
    private record Port(Arrival way, boolean confirms, RetryAnswer.Port said) {
        Port or(Port other) {
            return new Port(way.or(other.way), confirms || other.confirms, other.way.clear() ? other.said : said);
        }

        boolean mustHaveGotIt() {
            return way.clear() && !way.lossy() && !mayHaveGoneElsewhere();
        }

        boolean mayHaveGoneElsewhere() {
            return way.routed() || way.doubtful();
        }
    }

    private final Map<String, Port> ports = new LinkedHashMap<>(0);
    private final boolean isComplete;
    private final Set<String> takenAt;

    /**
     * @param isComplete whether all parts have answered
     * @param takenAt the ports at which takes have got it, which may only read copies
     */
    Whereabouts(List<RetryAnswer.Port> answers, Set<String> confirmingPorts, boolean isComplete, Set<String> takenAt) {
        this.isComplete = isComplete;
        this.takenAt = Set.copyOf(takenAt);
        for (RetryAnswer.Port said : answers) {
            boolean confirms = said.getConfirming() || confirmingPorts.contains(said.getName());
            Arrival way = Arrival.of(null, said.getClear(), said.getTraits());
            ports.merge(said.getName(), new Port(way, confirms, said), Port::or);
        }
    }

    /**
     * A first attempt is never free, so a job with one try runs at most once.
     *
     * @param before what was found of the attempt before, if this one was given out on that
     */
    Fate fate(boolean isFirst, boolean isLast, @Nullable Whereabouts before) {
        List<Port> workers = workersPorts();
        boolean isDelivered = workers.stream()
                .anyMatch(port -> takenAt.contains(port.said.getName()) || (!port.confirms && port.mustHaveGotIt()));
        boolean isHeld = workers.stream().anyMatch(port -> port.way.held() && (port.confirms || !isDelivered));
        boolean isMissed = takenAt.isEmpty()
                && ports.values().stream()
                        .filter(port -> workers.contains(port) || (port.said.getAwaited() && !isFirst))
                        .filter(port -> port.confirms || (isComplete && !isDelivered && mayAwaitWorkers(port, isHeld)))
                        .filter(port -> !port.mayHaveGoneElsewhere() || (isComplete && !isHeld))
                        .anyMatch(port -> port.way.clear() && !hasFilteredIt(port, before));
        if (isMissed && !isFirst) {
            return Fate.MISSED;
        }
        if (!isComplete || (isHeld && (isLast || !isMissed) && !hasReachedWorker(workers))) {
            return Fate.OPEN;
        }
        return !takenAt.isEmpty() || workers.isEmpty() ? Fate.SPENT : Fate.GONE;
    }

    /** Beside a port at which takes confirm, one that gets every attempt only gives out copies. */
    private List<Port> workersPorts() {
        boolean anyConfirms = ports.values().stream().anyMatch(Port::confirms);
        return ports.values().stream()
                .filter(port -> !port.way.isBarred() && (port.confirms || !anyConfirms || port.way.steered()))
                .toList();
    }

    private static boolean hasReachedWorker(List<Port> workers) {
        return workers.stream().anyMatch(port -> port.confirms && port.mustHaveGotIt());
    }

    /** For a port at which no take has confirmed. Its workers may be late, unless they are likelier to be behind a buffer or a filter. */
    private boolean mayAwaitWorkers(Port port, boolean isHeld) {
        return (port.way.lossy() || port.way.routed())
                && (port.said.getAwaited()
                        || (!isHeld
                                && !port.said.getHidesTicket()
                                && ports.values().stream()
                                        .noneMatch(other -> other.way.isBarred() || isBehindFilter(other))));
    }

    private static boolean isBehindFilter(Port port) {
        return port.way.doubtful() && !port.way.lossy();
    }

    /**
     * For a clear way with a filter that could not be run. That has dropped the attempt if nothing else can have: the port has watched all along,
     * and the way loses nothing, or takes never ran out.
     */
    private static boolean hasFilteredIt(Port port, @Nullable Whereabouts before) {
        Port earlier = before == null ? null : before.ports.get(port.said.getName());
        if (!port.way.doubtful() || earlier == null || earlier.said.getWatch() != port.said.getWatch()) {
            return false;
        }
        return !port.way.lossy()
                || (earlier.said.getAwaited()
                        && port.said.getAwaited()
                        && earlier.said.getShortages() == port.said.getShortages());
    }
}
