package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.engine.buffer.Walk;
import dev.tidelock.engine.buffer.Ways;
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
 * Tells each {@code jobs} which kind of take has got its retries, whatever lies between. The buffer lays a <i>trail</i> along all ways
 * that its work can go, from part to part. The ports that it reaches report back along it.
 *
 * <p>No part of it is saved: a trail is laid again to a neighbour that has a new leader. A report that a fault loses makes a retry free at worst.
 */
final class WorkTrails {
    /** A larger item is not sent with a query, so the filters of other parts are taken to pass it. */
    private static final int MOST_QUERY_BYTES = 16 << 10;

    private final LivePart part;
    private final Map<String, PortEnd> ports;
    private final Map<String, KeyedBuffer> keyed;
    private final Ways ways;
    private final Map<String, Trail> trails = new LinkedHashMap<>();

    WorkTrails(LivePart part, Map<String, PortEnd> ports, Map<String, KeyedBuffer> keyed) {
        this.part = part;
        this.ports = ports;
        this.keyed = keyed;
        this.ways = new Ways(part.store.part());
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
                trail.repeatConfirmingPorts();
            }
        }
    }

    void receive(Messages.WorkTrail message) {
        Trail trail = trail(message.getJobs(), message.getRouteList());
        trail.extend(ways.shared(message.getCrossing()));
        trail.repeatConfirmingPorts();
    }

    void receive(WorkReport report) {
        Trail trail = trails.get(report.getJobs());
        boolean isOfPort = report.getKind() == WorkReport.Kind.CONFIRMING_CLIENT;
        if (trail != null && isOfPort) {
            trail.confirmingPorts.add(report.getPort());
        }
        if (pass(report.getRouteList(), -1, Messages.Message.newBuilder().setWorkReport(report))) {
            return;
        }
        KeyedBuffer jobs = requireNonNull(keyed.get(report.getJobs()));
        if (isOfPort) {
            jobs.noteConfirmingPort(report.getPort());
        } else {
            jobs.noteTake(
                    new Ticket(report.getJob(), report.getSerial()),
                    report.getKind() == WorkReport.Kind.CONFIRMING_TAKE);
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
        Walk walk = new Walk(
                part.store,
                marks,
                query.getCrossing().isEmpty() ? ways.behind(query.getJobs()) : ways.shared(query.getCrossing()),
                new Walk.Arrival(query.hasItem() ? Wire.value(query.getItem()) : null, query.getClear()));
        RetryAnswer.Builder answer = RetryAnswer.newBuilder()
                .setQuery(query.toBuilder().clearItem().clearMarks())
                .setKnewItem(query.hasItem())
                .putAllMarks(marks);
        walk.arrivals().forEach((place, arrival) -> {
            place.takePorts().forEach(port -> answer.addPorts(describe(port, arrival)));
            place.crossings().forEach(way -> answer.addOnward(onward(query, way, arrival)));
        });
        return answer.build();
    }

    private RetryAnswer.Port.Builder describe(String name, Walk.Arrival arrival) {
        PortEnd port = requireNonNull(ports.get(name));
        Value item = arrival.item();
        return RetryAnswer.Port.newBuilder()
                .setName(name)
                .setConfirming(port.takeWatchers.hadConfirmingClient())
                .setClear(arrival.clear())
                .setAwaited(arrival.clear()
                        && port.lanes().stream().anyMatch(lane -> lane.limit() > lane.position())
                        && (item == null || !Ticket.allIn(item).isEmpty()));
    }

    private static RetryQuery.Builder onward(RetryQuery query, Ways.Crossing way, Walk.Arrival arrival) {
        RetryQuery.Builder next = RetryQuery.newBuilder()
                .addAllRoute(routeTo(way.neighbour(), query.getRouteList()))
                .setCrossing(way.name())
                .setClear(arrival.clear());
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
        public void noteConfirmingClient(String port) {
            receive(report(WorkReport.Kind.CONFIRMING_CLIENT).setPort(port).build());
        }

        @Override
        public void noteTaken(Value item, boolean confirms) {
            if (Ticket.isOfFirstAttempt(item)) {
                return;
            }
            for (Ticket ticket : Ticket.allIn(item)) {
                receive(report(confirms ? WorkReport.Kind.CONFIRMING_TAKE : WorkReport.Kind.PLAIN_TAKE)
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

        void repeatConfirmingPorts() {
            List.copyOf(confirmingPorts).forEach(this::noteConfirmingClient);
        }

        private WorkReport.Builder report(WorkReport.Kind kind) {
            return WorkReport.newBuilder().setJobs(jobs).addAllRoute(route).setKind(kind);
        }
    }
}
