package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.engine.buffer.Ways;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.keyed.WorkTrail;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.port.TakeWatcher;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells each {@code jobs} which kind of take has got its retries, whatever lies between. The buffer lays a <i>trail</i> along all ways
 * that its work can go, from part to part. The ports that it reaches report back along it.
 *
 * <p>No part of it is saved: a trail is laid again to a neighbour that has a new leader, and the buffer hears that reports may be lost.
 */
final class WorkTrails {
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
        trail.extend(ways.behind(jobs), true);
        return trail;
    }

    void greet(int neighbour) {
        for (Trail trail : trails.values()) {
            trail.crossings.keySet().stream()
                    .filter(way -> way.neighbour() == neighbour)
                    .forEach(trail::lay);
            if (trail.route.contains(neighbour)) {
                trail.repeatFacts();
            }
        }
        lose(neighbour);
    }

    void lose(int neighbour) {
        for (Trail trail : trails.values()) {
            if (trail.crossings.keySet().stream().anyMatch(way -> way.neighbour() == neighbour)) {
                trail.tell(WorkReport.Kind.DOUBT);
            }
        }
    }

    void receive(Messages.WorkTrail message) {
        Trail trail = trail(message.getJobs(), message.getRouteList());
        trail.extend(ways.shared(message.getCrossing()), message.getSure());
        trail.repeatFacts();
    }

    void receive(WorkReport report) {
        Trail trail = trails.get(report.getJobs());
        WorkReport.Kind kind = report.getKind();
        if (trail != null && (kind == WorkReport.Kind.CONFIRMING_CLIENT || kind == WorkReport.Kind.SURE_WAY)) {
            trail.facts.add(kind);
        }
        List<Integer> route = report.getRouteList();
        int place = route.indexOf(part.store.part().shard());
        if (place > 0) {
            part.send(route.get(place - 1), Messages.Message.newBuilder().setWorkReport(report), Urgency.NOW);
        } else if (kind == WorkReport.Kind.DOUBT) {
            requireNonNull(trail).doubts++;
        } else if (kind != WorkReport.Kind.SURE_WAY) {
            Ticket retry =
                    kind == WorkReport.Kind.CONFIRMING_CLIENT ? null : new Ticket(report.getJob(), report.getSerial());
            requireNonNull(keyed.get(report.getJobs())).noteTake(retry, kind != WorkReport.Kind.PLAIN_TAKE);
        }
    }

    /** Ways may come back to a part, but a route names none twice. */
    private Trail trail(String jobs, List<Integer> routeHere) {
        int self = part.store.part().shard();
        List<Integer> route = new ArrayList<>(
                routeHere.stream().takeWhile(earlier -> earlier != self).toList());
        route.add(self);
        return trails.computeIfAbsent(jobs, _ -> new Trail(jobs, route));
    }

    private final class Trail implements WorkTrail, TakeWatcher {
        private final String jobs;

        /** The parts from the buffer's to this one. */
        private final List<Integer> route;

        private final Set<Ways.Place> reached = new HashSet<>();
        private final Set<Ways.Place> surelyReached = new HashSet<>();

        /** With whether every job comes there. */
        private final Map<Ways.Crossing, Boolean> crossings = new LinkedHashMap<>(0);

        /** The reports that stay true, from here or further on. */
        private final Set<WorkReport.Kind> facts = EnumSet.noneOf(WorkReport.Kind.class);

        private long doubts;

        /** Only its buffer knows when the other parts can read of it. */
        private boolean goesAfar;

        Trail(String jobs, List<Integer> route) {
            this.jobs = jobs;
            this.route = route;
            goesAfar = route.size() > 1;
        }

        @Override
        public boolean hasSureWay() {
            return facts.contains(WorkReport.Kind.SURE_WAY);
        }

        @Override
        public long doubts() {
            return doubts;
        }

        @Override
        public void layAfar() {
            goesAfar = true;
            crossings.keySet().forEach(this::lay);
        }

        @Override
        public void noteConfirmingClient() {
            tell(WorkReport.Kind.CONFIRMING_CLIENT);
        }

        @Override
        public void noteTaken(Value item, boolean confirms) {
            if (Ticket.isOfFirstAttempt(item)) {
                return;
            }
            List<Ticket> tickets = Ticket.allIn(item);
            if (tickets.isEmpty() && confirms) {
                tell(WorkReport.Kind.DOUBT);
            }
            for (Ticket ticket : tickets) {
                receive(report(confirms ? WorkReport.Kind.CONFIRMING_TAKE : WorkReport.Kind.PLAIN_TAKE)
                        .setJob(ticket.job())
                        .setSerial(ticket.serial())
                        .build());
            }
        }

        void extend(Ways.Place from, boolean sure) {
            for (Ways.Place place : ways.follow(from, reached)) {
                place.takePorts()
                        .forEach(port ->
                                requireNonNull(ports.get(port)).takeWatchers.add(this));
                place.crossings().forEach(way -> cross(way, false));
            }
            for (Ways.Place place : sure ? ways.followSurely(from, surelyReached) : List.<Ways.Place>of()) {
                if (place.takePorts().stream()
                        .anyMatch(port ->
                                !requireNonNull(ports.get(port)).definition.lossy())) {
                    tell(WorkReport.Kind.SURE_WAY);
                }
                place.crossings().forEach(way -> cross(way, true));
            }
        }

        private void cross(Ways.Crossing way, boolean sure) {
            crossings.put(way, sure);
            lay(way);
        }

        void lay(Ways.Crossing way) {
            if (goesAfar) {
                Messages.WorkTrail.Builder trail = Messages.WorkTrail.newBuilder()
                        .setJobs(jobs)
                        .addAllRoute(route)
                        .setCrossing(way.name())
                        .setSure(crossings.getOrDefault(way, false));
                part.send(way.neighbour(), Messages.Message.newBuilder().setWorkTrail(trail), Urgency.NOW);
            }
        }

        void repeatFacts() {
            List.copyOf(facts).forEach(this::tell);
        }

        void tell(WorkReport.Kind kind) {
            receive(report(kind).build());
        }

        private WorkReport.Builder report(WorkReport.Kind kind) {
            return WorkReport.newBuilder().setJobs(jobs).addAllRoute(route).setKind(kind);
        }
    }
}
