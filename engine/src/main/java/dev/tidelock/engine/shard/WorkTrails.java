package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.engine.buffer.Arrival;
import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.buffer.Walk;
import dev.tidelock.engine.buffer.Ways;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.keyed.WorkTrail;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.port.TakeWatcher;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.RetryQuery;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.Value;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells each {@code jobs} which kind of take has got its attempts, whatever lies between, and which have become dead letters. The buffer lays a <i>trail</i> along all ways
 * that its work can go, from part to part. The ports that it reaches report back along it.
 *
 * <p>No part of it is saved: a trail is laid again to a neighbour that has a new leader. A report that a fault loses makes a retry free at worst.
 */
final class WorkTrails {
    /** A larger item is not sent with a query, so the filters of other parts are taken to pass it. */
    private static final int MOST_QUERY_BYTES = 16 << 10;

    /** From this level of formats on, all parts know of dead letters' crossings and of ways that bar an attempt. */
    private static final int TRAITS_LEVEL = 4;

    private final LivePart part;
    private final Map<String, PortEnd> ports;
    private final Map<String, KeyedBuffer> keyed;
    private final Ways ways;
    private final Map<String, Trail> trails = new LinkedHashMap<>();

    WorkTrails(LivePart part, List<OwnEnd> ends, Map<String, PortEnd> ports, Map<String, KeyedBuffer> keyed) {
        this.part = part;
        this.ports = ports;
        this.keyed = keyed;
        this.ways = new Ways(part.store.part());
        ways.letterEnds().forEach(end -> ((BufferEnd) ends.get(end)).watcher = this::noteLetter);
    }

    /** For a buffer of this part. */
    WorkTrail begin(String jobs) {
        Trail trail = trail(jobs, List.of());
        trail.extend(ways.behind(jobs));
        return trail;
    }

    void greet(int neighbour) {
        for (Trail trail : trails.values()) {
            trail.crossings.stream().filter(way -> way.neighbour() == neighbour).forEach(trail::lay);
            if (trail.route.contains(neighbour)) {
                trail.noteGap();
            }
        }
    }

    void receive(Messages.WorkTrail message) {
        Trail trail = trail(message.getJobs(), message.getRouteList());
        trail.extend(ways.shared(message.getCrossing()));
        trail.noteGap();
    }

    void receive(WorkReport report) {
        Trail trail = trails.get(report.getJobs());
        boolean isOfPort = report.getKind() == WorkReport.Kind.CONFIRMING_CLIENT;
        if (trail != null && isOfPort) {
            trail.confirmingPorts.add(report.getPort());
        }
        if (!pass(report.getRouteList(), -1, Messages.Message.newBuilder().setWorkReport(report))) {
            requireNonNull(keyed.get(report.getJobs())).noteReport(report);
        }
    }

    private void noteLetter(Value sealed) {
        DeadLetter letter = DeadLetter.open(sealed);
        if (letter.cause() != null) {
            String end = letter.cause().buffer();
            trails.values().forEach(trail -> trail.report(WorkReport.Kind.DEAD_LETTER, end, letter.item()));
        }
    }

    void receive(RetryQuery query) {
        RetryAnswer answer = ask(query);
        if (answer != null) {
            receive(answer);
        }
    }

    void receive(RetryAnswer answer) {
        if (!pass(
                answer.getQuery().getRouteList(),
                -1,
                Messages.Message.newBuilder().setRetryAnswer(answer))) {
            requireNonNull(keyed.get(answer.getQuery().getJobs())).noteAnswer(answer);
        }
    }

    /** Sends the message one part on or back. Returns false if the route ends here. */
    private boolean pass(List<Integer> route, int direction, Messages.Message.Builder message) {
        int next = route.indexOf(part.store.part().shard()) + direction;
        if (next >= 0 && next < route.size()) {
            part.send(route.get(next), message, Urgency.NOW);
            return true;
        }
        return false;
    }

    /** Null if it is for another part. */
    private @Nullable RetryAnswer ask(RetryQuery query) {
        if (pass(query.getRouteList(), 1, Messages.Message.newBuilder().setRetryQuery(query))) {
            return null;
        }
        Map<String, Long> marks = new LinkedHashMap<>(query.getMarksMap());
        Trail trail = trails.get(query.getJobs());
        if (trail != null) {
            trail.followLetters();
        }
        Walk walk = new Walk(
                part.store,
                (buffer, attempt) -> requireNonNull(keyed.get(buffer)).mayHold(attempt),
                new Ticket(query.getJob(), query.getSerial()),
                query.getSetAsideList(),
                marks);
        Arrival start = query.getCrossing().isEmpty() && query.getSetAsideList().contains(query.getJobs())
                ? Arrival.BARRED
                : Arrival.of(query.hasItem() ? Wire.value(query.getItem()) : null, query.getClear(), query.getTraits());
        RetryAnswer.Builder answer = RetryAnswer.newBuilder()
                .setQuery(query.toBuilder().clearItem().clearMarks())
                .setKnewItem(query.hasItem());
        long watch = trail == null ? part.context.ticket() : trail.watch;
        walk.from(
                        query.getCrossing().isEmpty() ? ways.behind(query.getJobs()) : ways.shared(query.getCrossing()),
                        start)
                .forEach((place, arrival) -> {
                    if (!arrival.isBarred() || hasTraits() || isOwnAndLocal(query, place)) {
                        place.takePorts()
                                .forEach(port ->
                                        answer.addPorts(describe(port, arrival).setWatch(watch)));
                        place.crossings().forEach(way -> answer.addOnward(onward(query, way, arrival)));
                    }
                });
        return answer.putAllMarks(marks).build();
    }

    private boolean hasTraits() {
        return part.context.host.level() >= TRAITS_LEVEL;
    }

    private static boolean isOwnAndLocal(RetryQuery query, Ways.Place place) {
        return query.getRouteCount() == 1 && place.crossings().isEmpty();
    }

    private RetryAnswer.Port.Builder describe(String name, Arrival arrival) {
        PortEnd port = requireNonNull(ports.get(name));
        Value item = arrival.item();
        boolean showsTicket = item != null && !Ticket.allIn(item).isEmpty();
        return RetryAnswer.Port.newBuilder()
                .setName(name)
                .setConfirming(port.takeWatchers.hadConfirmingClient())
                .setClear(arrival.clear())
                .setTraits(arrival.traits())
                .setShortages(port.takeWatchers.shortages())
                .setHidesTicket(!showsTicket)
                .setAwaited(arrival.clear()
                        && port.lanes().stream().anyMatch(lane -> lane.limit() > lane.position())
                        && (item == null || showsTicket));
    }

    private static RetryQuery.Builder onward(RetryQuery query, Ways.Crossing way, Arrival arrival) {
        RetryQuery.Builder next = RetryQuery.newBuilder()
                .addAllRoute(routeTo(way.neighbour(), query.getRouteList()))
                .setCrossing(way.name())
                .setClear(arrival.clear())
                .setTraits(arrival.traits());
        Value item = arrival.item();
        return item == null || item.size() > MOST_QUERY_BYTES ? next : next.setItem(Wire.item(item));
    }

    /** Ways may come back to a part, but a route names none twice. */
    private static List<Integer> routeTo(int shard, List<Integer> routeBefore) {
        return Stream.concat(routeBefore.stream().takeWhile(earlier -> earlier != shard), Stream.of(shard))
                .toList();
    }

    private Trail trail(String jobs, List<Integer> routeHere) {
        return trails.computeIfAbsent(
                jobs, _ -> new Trail(jobs, routeTo(part.store.part().shard(), routeHere)));
    }

    private final class Trail implements WorkTrail, TakeWatcher {
        private final String jobs;

        /** The parts from the buffer's to this one. */
        private final List<Integer> route;

        private final Set<Ways.Place> reached = new HashSet<>();
        private final Set<Ways.Crossing> crossings = new LinkedHashSet<>(0);

        /** Here or further on. */
        private final Set<String> confirmingPorts = new LinkedHashSet<>(0);

        /** Only its buffer knows when the other parts can read of it. */
        private boolean goesAfar;

        private boolean hasBuffer;

        /** Those that it has yet to follow. */
        private final Set<Ways.Place> letters = new LinkedHashSet<>(0);

        /** When a report was last in danger of being lost. */
        private long watch = part.context.ticket();

        Trail(String jobs, List<Integer> route) {
            this.jobs = jobs;
            this.route = route;
            goesAfar = route.size() > 1;
        }

        @Override
        public @Nullable RetryAnswer ask(RetryQuery.Builder query) {
            if (query.getRouteCount() == 0) {
                query.addAllRoute(route);
            }
            return WorkTrails.this.ask(query.setJobs(jobs).build());
        }

        @Override
        public void layAfar() {
            goesAfar = true;
            crossings.forEach(this::lay);
        }

        @Override
        public boolean isDirect() {
            return !hasBuffer && crossings.isEmpty() && route.size() == 1;
        }

        @Override
        public void noteConfirmingClient(String port) {
            receive(report(WorkReport.Kind.CONFIRMING_CLIENT).setPort(port).build());
        }

        @Override
        public void noteTaken(String port, Value item, boolean confirms) {
            if (!isDirect() || !Ticket.isOfFirstAttempt(item)) {
                report(confirms ? WorkReport.Kind.CONFIRMING_TAKE : WorkReport.Kind.PLAIN_TAKE, port, item);
            }
        }

        void report(WorkReport.Kind kind, String end, Value item) {
            for (Ticket ticket : Ticket.allIn(item)) {
                receive(report(kind)
                        .setPort(end)
                        .setJob(ticket.job())
                        .setSerial(ticket.serial())
                        .build());
            }
        }

        void extend(Ways.Place from) {
            for (Ways.Place place : ways.follow(from, reached)) {
                place.takePorts()
                        .forEach(port ->
                                requireNonNull(ports.get(port)).takeWatchers.add(this));
                crossings.addAll(place.crossings());
                place.crossings().forEach(this::lay);
                hasBuffer |= ways.isExit(place);
                if (place.letters() != null && !place.letters().crossings().isEmpty()) {
                    letters.add(place.letters());
                }
            }
            followLetters();
        }

        void followLetters() {
            if (!letters.isEmpty() && hasTraits()) {
                List<Ways.Place> places = List.copyOf(letters);
                letters.clear();
                places.forEach(this::extend);
            }
        }

        void lay(Ways.Crossing way) {
            if (goesAfar) {
                Messages.WorkTrail.Builder trail = Messages.WorkTrail.newBuilder()
                        .setJobs(jobs)
                        .addAllRoute(route)
                        .setCrossing(way.name());
                part.send(way.neighbour(), Messages.Message.newBuilder().setWorkTrail(trail), Urgency.NOW);
            }
        }

        void noteGap() {
            watch = part.context.ticket();
            List.copyOf(confirmingPorts).forEach(this::noteConfirmingClient);
        }

        private WorkReport.Builder report(WorkReport.Kind kind) {
            return WorkReport.newBuilder().setJobs(jobs).addAllRoute(route).setKind(kind);
        }
    }
}
