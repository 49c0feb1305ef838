package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.cel.JobResult;
import dev.tidelock.engine.buffer.Ways;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.keyed.WorkTrail;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.port.TakeWatcher;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells each {@code jobs} which kind of take has got its retries, whatever lies between. The buffer lays a <i>trail</i> along all ways
 * that its work can go, from part to part. The ports that it reaches report back along it.
 *
 * <p>No part of it is saved: a trail is laid again to a neighbour that has a new leader. A report that a fault loses can only leave a
 * retry uncounted, since the buffer has saved that confirming takes come.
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
    WorkTrail begin(String jobs, Region givenIn) {
        Trail trail = trail(jobs, List.of());
        trail.extend(ways.behind(jobs));
        trail.direct = !givenIn.isCut() && trail.reached.stream().noneMatch(ways::isExitOfHolder);
        return trail;
    }

    void greet(int neighbour) {
        for (Trail trail : trails.values()) {
            trail.crossings.stream().filter(way -> way.neighbour() == neighbour).forEach(trail::lay);
            if (trail.route.contains(neighbour)) {
                trail.repeatNews();
            }
        }
    }

    void receive(Messages.WorkTrail message) {
        Trail trail = trail(message.getJobs(), message.getRouteList());
        trail.extend(ways.shared(message.getCrossing()));
        trail.repeatNews();
    }

    void receive(Messages.WorkReport report) {
        Trail trail = trails.get(report.getJobs());
        if (trail != null) {
            trail.hasConfirmingClients |= report.getConfirms();
        }
        List<Integer> route = report.getRouteList();
        int place = route.indexOf(part.store.part().shard());
        if (place > 0) {
            part.send(route.get(place - 1), Messages.Message.newBuilder().setWorkReport(report), Urgency.NOW);
        } else {
            requireNonNull(keyed.get(report.getJobs()))
                    .noteTake(
                            report.hasJob() ? new JobResult.Ticket(report.getJob(), report.getSerial()) : null,
                            report.getConfirms());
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
        private final List<Ways.Crossing> crossings = new ArrayList<>(0);

        /** Here or further on. */
        private boolean hasConfirmingClients;

        private boolean direct;

        /** Only its buffer knows when the other parts can read of it. */
        private boolean goesAfar;

        Trail(String jobs, List<Integer> route) {
            this.jobs = jobs;
            this.route = route;
            goesAfar = route.size() > 1;
        }

        @Override
        public boolean isDirect() {
            return direct;
        }

        @Override
        public void layAfar() {
            goesAfar = true;
            crossings.forEach(this::lay);
        }

        void extend(Ways.Place from) {
            for (Ways.Place place : ways.follow(from, reached)) {
                place.takePorts()
                        .forEach(port ->
                                requireNonNull(ports.get(port)).takeWatchers.add(this));
                place.crossings().forEach(this::lay);
                crossings.addAll(place.crossings());
            }
        }

        void lay(Ways.Crossing way) {
            if (!goesAfar) {
                return;
            }
            Messages.WorkTrail.Builder trail = Messages.WorkTrail.newBuilder()
                    .setJobs(jobs)
                    .addAllRoute(route)
                    .setCrossing(way.name());
            part.send(way.neighbour(), Messages.Message.newBuilder().setWorkTrail(trail), Urgency.NOW);
        }

        void repeatNews() {
            if (hasConfirmingClients) {
                noteConfirmingClient();
            }
        }

        @Override
        public void noteConfirmingClient() {
            receive(report(true).build());
        }

        @Override
        public void noteTaken(Value item, boolean confirms) {
            for (JobResult.Ticket ticket : JobResult.Ticket.ofRetriesIn(item)) {
                receive(report(confirms)
                        .setJob(ticket.job())
                        .setSerial(ticket.serial())
                        .build());
            }
        }

        private Messages.WorkReport.Builder report(boolean confirms) {
            return Messages.WorkReport.newBuilder()
                    .setJobs(jobs)
                    .addAllRoute(route)
                    .setConfirms(confirms);
        }
    }
}
