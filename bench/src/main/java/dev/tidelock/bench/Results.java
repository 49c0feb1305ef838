package dev.tidelock.bench;

import com.google.common.collect.Maps;
import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.KeyedChecker;
import dev.tidelock.verify.LiveChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that one process has seen of a run, or that several have. */
final class Results implements AutoCloseable {
    private static final int MAX_ERRORS = 10;
    private static final int TIMED_ITEMS = 4_000_000;
    /** Fewer when they have to be carried between machines. */
    private static final int TIMED_ITEMS_OF_A_PART = 400_000;

    /** What all processes of a run must agree on. */
    record Setting(
            int run,
            long seed,
            double rate,
            long warmupNanos,
            long durationNanos,
            long reshuffleNanos,
            List<String> sites) {
        Setting {
            // Results before version 3 have none.
            reshuffleNanos = reshuffleNanos == 0 ? Long.MAX_VALUE : reshuffleNanos;
        }

        /** How often the hot connectors are drawn, the first time included. */
        long draws() {
            return Math.ceilDiv(warmupNanos + durationNanos, reshuffleNanos);
        }
    }

    /** The form in which a process hands its results on. */
    record Saved(
            int version,
            Setting setting,
            String workloadHash,
            List<Integer> members,
            boolean drained,
            Set<String> errors,
            List<Tally> tallies,
            List<byte[]> steps,
            Map<Integer, Long> acknowledgedAtStop,
            List<Deliveries.Saved> deliveries,
            Map<String, byte[]> digests,
            Map<String, byte[]> keyedDigests,
            Transcript.Saved transcript) {
        static final int VERSION = 4;

        Saved {
            // Version 1 had none.
            transcript = Objects.requireNonNullElse(transcript, Transcript.Saved.EMPTY);
            keyedDigests = Objects.requireNonNullElse(keyedDigests, Map.of());
        }
    }

    final Workload workload;
    final Setting setting;
    final ClientPlan clientPlan;
    final List<Tally> tallies;
    final Transcript transcript;
    final Map<String, LiveChecker> checkers = new LinkedHashMap<>();
    final Map<String, KeyedChecker> keyedCheckers = new LinkedHashMap<>();
    final Map<Integer, Long> acknowledgedAtStop = new HashMap<>();
    final Set<String> errors = new ConcurrentSkipListSet<>();
    /** Whether the cluster was available and quiet at the end. */
    boolean drained = true;

    private final boolean partial;
    private final Duration clockError;
    private final List<StepCounter> steps;
    private final @Nullable Deliveries[] deliveries;

    Results(Workload workload, Setting setting, boolean partial) {
        this.workload = workload;
        this.setting = setting;
        this.partial = partial;
        clockError = partial ? Transcript.CLOCK_ERROR : Duration.ZERO;
        transcript = new Transcript(workload, partial);
        clientPlan = new ClientPlan(workload, setting.rate(), setting.seed(), setting.sites(), setting.draws());
        tallies = Stream.generate(Tally::new).limit(workload.load().size()).toList();
        steps = Stream.generate(StepCounter::new).limit(workload.load().size()).toList();
        deliveries = new Deliveries[clientPlan.members().size()];
        // Half of the timed items are shared evenly, and half in proportion to the writers' rates.
        List<Member> writers =
                clientPlan.members().stream().filter(Member::writes).toList();
        double total = writers.stream().mapToDouble(Member::putsPerSecond).sum();
        for (Member writer : writers) {
            double share = (1.0 / writers.size() + (total > 0 ? writer.putsPerSecond() / total : 0)) / 2;
            deliveries[writer.number()] =
                    new Deliveries(Math.max(64, (int) (share * (partial ? TIMED_ITEMS_OF_A_PART : TIMED_ITEMS))));
        }
    }

    LiveChecker checker(String connector) {
        return checkers.computeIfAbsent(
                connector,
                name -> new LiveChecker(
                        name, Logs.asFifos(workload.deployment(name).connector()), partial));
    }

    KeyedChecker keyedChecker(String connector) {
        return keyedCheckers.computeIfAbsent(
                connector,
                name -> new KeyedChecker(
                        name, Logs.asFifos(workload.deployment(name).connector()), clockError));
    }

    /** Of one connector alone. */
    Findings findings(String connector, boolean isDrained) {
        return Findings.of(List.of(
                checker(connector).finish(isDrained), keyedChecker(connector).finish(isDrained)));
    }

    /** Tells the checkers what the buffers hold. */
    void noteFills(Cluster.Status status) {
        status.fills(checkers.keySet()).forEach((connector, fills) -> {
            checker(connector).buffered(fills);
            keyedChecker(connector).buffered(fills);
        });
    }

    /** Whether buffers hold acknowledged items that waiting readers would get. */
    boolean awaitsItems(Cluster.Status status) {
        noteFills(status);
        return status.fills(checkers.keySet()).entrySet().stream()
                .anyMatch(connector -> !connector.getValue().isEmpty()
                        && !findings(connector.getKey(), true).undecided().isEmpty());
    }

    StepCounter steps(int entryIndex) {
        return steps.get(entryIndex);
    }

    /** Null if that is no writer's number, as in a corrupted id. */
    @Nullable
    Deliveries deliveries(int writer) {
        return writer < deliveries.length ? deliveries[writer] : null;
    }

    void noteError(String error) {
        if (errors.size() < MAX_ERRORS) {
            errors.add(error);
        }
    }

    void add(Member member, Tally tally) {
        tallies.get(member.entryIndex()).add(tally);
    }

    void addWriter(Member member, Tally tally, long acknowledged) {
        add(member, tally);
        acknowledgedAtStop.put(member.number(), acknowledged);
    }

    Saved save(List<Member> members, String workloadHash) {
        List<Deliveries.Saved> seen = new ArrayList<>();
        for (Member member : clientPlan.members()) {
            Deliveries ofWriter = deliveries(member.number());
            if (ofWriter != null && checkers.containsKey(member.port().connector())) {
                seen.add(ofWriter.save(member.number()));
            }
        }
        Map<String, byte[]> digests = new LinkedHashMap<>();
        checkers.forEach((connector, checker) -> digests.put(connector, checker.digest()));
        return new Saved(
                Saved.VERSION,
                setting,
                workloadHash,
                members.stream().map(Member::number).toList(),
                drained,
                errors,
                tallies,
                steps.stream().map(StepCounter::registers).toList(),
                acknowledgedAtStop,
                seen,
                digests,
                Maps.transformValues(keyedCheckers, KeyedChecker::digest),
                transcript.save());
    }

    void merge(Saved saved) {
        drained &= saved.drained();
        saved.errors().forEach(this::noteError);
        for (int i = 0; i < tallies.size(); i++) {
            tallies.get(i).add(saved.tallies().get(i));
            steps.get(i).merge(saved.steps().get(i));
        }
        acknowledgedAtStop.putAll(saved.acknowledgedAtStop());
        saved.deliveries()
                .forEach(seen ->
                        Objects.requireNonNull(deliveries(seen.writer())).merge(seen));
        saved.digests().forEach((connector, digest) -> checker(connector).merge(digest));
        saved.keyedDigests()
                .forEach((connector, digest) -> keyedChecker(connector).merge(digest));
        transcript.merge(saved.transcript());
    }

    @Override
    public void close() {
        transcript.close();
    }
}
