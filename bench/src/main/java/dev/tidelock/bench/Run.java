package dev.tidelock.bench;

import static dev.tidelock.bench.BenchOptions.require;

import com.google.common.base.Throwables;
import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.bench.Results.Setting;
import dev.tidelock.bench.Workload.Port;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.Seek;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process's run of a workload: deploy, open, warm up, measure, drain, close. */
final class Run {
    private static final int DEPLOYS_AT_ONCE = 16;
    private static final int OPENS_AT_ONCE = 48;
    /** Time for the readers' first takes to reach the cluster before the first put does. */
    private static final Duration HEAD_START = Duration.ofMillis(300);

    /** Allows for servers whose clocks are behind. */
    private static final Duration EARLY_SEEK = Duration.ofSeconds(2);

    private static final Duration TIME_TO_COLLECT = Duration.ofSeconds(5);
    private static final Duration MIN_OPEN_TIMEOUT = Duration.ofSeconds(30);
    /** Above this rate puts fall due on a millisecond's grid, and below it to the microsecond. */
    private static final double COARSE_TIMERS_PER_SECOND = 5_000;

    private final BenchOptions options;
    private final Workload workload;
    private final Cluster cluster;
    private final List<Actor> actors = new ArrayList<>();

    Run(BenchOptions options, Workload workload, Cluster cluster) {
        this.options = options;
        this.workload = workload;
        this.cluster = cluster;
    }

    Report perform(@Nullable History history) throws InterruptedException {
        Double rate = options.rate != null ? options.rate : workload.rate();
        workload.load()
                .forEach(entry -> require(
                        rate != null || entry.share() == 0,
                        entry.place() + ": a 'share' needs a rate; give --rate, or 'rate' in the file"));
        try (Results results = new Results(workload, setting(rate == null ? 0 : rate), options.isPartial())) {
            return perform(results, history);
        }
    }

    private Report perform(Results results, @Nullable History history) throws InterruptedException {
        List<Member> members = results.clientPlan.part(options.site, options.part, options.parts);

        // Each of several processes sees only to the connectors that it drives.
        Collection<Workload.Deployment> deployments = options.isPartial()
                ? members.stream()
                        .map(member -> member.port().whole().connector())
                        .distinct()
                        .map(workload::deployment)
                        .toList()
                : workload.deployments().values();
        options.say("deploying " + deployments.size() + " connectors");
        inParallel(deployments, DEPLOYS_AT_ONCE, deployment -> {
            if (cluster.deploy(deployment, results.clientPlan.partitionCount(deployment.name()))) {
                results.clientPlan.connectorsOf(deployment.name()).forEach(results.transcript::noteNew);
            }
        });
        IdleCallers.comeAndGo(workload, members, options);
        Cluster.Status status = cluster.status();
        Set<String> connectors = deployments.stream()
                .flatMap(deployment -> results.clientPlan.connectorsOf(deployment.name()).stream())
                .collect(Collectors.toSet());
        results.transcript.noteFillsAtStart(status.fills(connectors));
        try {
            options.say("opening " + members.size() + " clients");
            long openingNanos = System.nanoTime();
            open(members, results, status);
            options.say(String.format(Locale.ROOT, "opened them in %.1f s", (System.nanoTime() - openingNanos) / 1e9));
            Timeline timeline = drive(members, results, history);
            options.say("draining");
            all(Actor::drain);
            Drain.End end = new Drain(
                            cluster,
                            results,
                            connectors,
                            status.bufferedItems(connectors),
                            options.isPartial(),
                            actors,
                            timeline)
                    .await();
            results.drained = end != Drain.End.GAVE_UP;
            if (history != null && end == Drain.End.DRAINED) {
                history.noteDrained();
            }
        } finally {
            all(Actor::closeWriter);
            all(Actor::close);
            unsubscribe(results);
        }
        actors.forEach(Actor::report);
        try {
            results.noteFills(cluster.status());
        } catch (TidelockException e) {
            results.drained = false;
        }
        if (options.result != null) {
            ResultFiles.write(options.result, options.workload, results, members);
        }
        return options.isPartial() ? new Reporter(results).partial() : new Reporter(results).whole();
    }

    /** Processes that share a start time derive the same run and seed from it. */
    private Setting setting(double rate) {
        List<String> sites = cluster.status().sites();
        if (sites.isEmpty()) {
            throw new TidelockException(
                    TidelockException.Code.UNREACHABLE,
                    "the cluster is still forming; `tidelock status` shows when it is ready");
        }
        SplittableRandom random =
                options.startAt == null ? new SplittableRandom() : new SplittableRandom(options.startAt.toEpochMilli());
        return new Setting(
                random.nextInt(ItemId.RUN_LIMIT),
                options.seed != null ? options.seed : random.nextInt(1_000_000),
                rate,
                options.warmup.toNanos(),
                options.duration.toNanos(),
                Objects.requireNonNullElse(options.reshuffle, options.warmup.plus(options.duration))
                        .toNanos(),
                sites);
    }

    private void open(List<Member> members, Results results, Cluster.Status status) throws InterruptedException {
        // A name must never be used twice, even by a process that is started again with the same start time.
        String runName = "bench-" + Long.toUnsignedString(new SplittableRandom().nextLong(), 36);
        Duration timeout = options.cluster.connectTimeout();
        ClusterOptions patient = options.cluster.withConnectTimeout(
                timeout.compareTo(MIN_OPEN_TIMEOUT) > 0 ? timeout : MIN_OPEN_TIMEOUT);
        Map<Integer, Integer> threads = new HashMap<>();
        List<List<Member>> dealt = results.clientPlan.threads(members, Tidelock.networkThreads());
        for (int thread = 0; thread < dealt.size(); thread++) {
            for (Member member : dealt.get(thread)) {
                threads.put(member.number(), thread);
            }
        }
        for (Member member : members) {
            List<String> addresses = Stream.concat(
                            status.addressesFor(member.site(), member.number()).stream(),
                            options.cluster.addresses().stream())
                    .distinct()
                    .toList();
            Workload.Deployment deployment = workload.deployment(member.port().connector());
            boolean byName =
                    deployment.division() != null && deployment.division().key() == null;
            int partitionsByName = byName ? results.clientPlan.partitionCount(deployment.name()) : 0;
            int thread = threads.getOrDefault(member.number(), 0);
            actors.add(new Actor(member, runName, partitionsByName, patient.withAddresses(addresses), thread));
            results.checker(member.port().connector());
        }
        subscribe(results);
        inParallel(actors, OPENS_AT_ONCE, Actor::open);
    }

    /** Subscribers skip what earlier runs have left. A process among several may open after the others' first puts. */
    private void subscribe(Results results) throws InterruptedException {
        Map<Port, Boolean> isLog = new HashMap<>();
        Map<Port, Integer> firsts = new HashMap<>();
        results.clientPlan.members().forEach(member -> firsts.putIfAbsent(member.port(), member.number()));
        List<Actor> subscribers = actors.stream()
                .filter(actor -> isLog.computeIfAbsent(
                        actor.member().port().whole(),
                        port -> Logs.serves(
                                workload.deployment(port.connector()).connector(), port.name())))
                .toList();
        Seek start = options.startAt == null ? Seek.newest() : Seek.time(options.startAt.minus(EARLY_SEEK));
        inParallel(
                subscribers,
                OPENS_AT_ONCE,
                actor -> actor.subscribe(
                        start,
                        Objects.equals(
                                firsts.get(actor.member().port()),
                                actor.member().number())));
    }

    private void unsubscribe(Results results) throws InterruptedException {
        try {
            inParallel(actors, OPENS_AT_ONCE, Actor::unsubscribe);
        } catch (TidelockException e) {
            results.noteError("subscribers are left, which `tidelock inspect` names: " + e.getMessage());
        }
    }

    private Timeline drive(List<Member> members, Results results, @Nullable History history)
            throws InterruptedException {
        Instant start = options.startAt != null
                ? options.startAt
                : Instant.now().plus(HEAD_START.plusMillis(members.size() / 4));
        Timeline timeline = new Timeline(start, options.warmup, options.duration);
        require(
                options.startAt == null || timeline.now() < timeline.measureFrom,
                "the warm-up was over before the clients were open; give a later start time");
        boolean busy = members.stream().mapToDouble(Member::putsPerSecond).sum() > COARSE_TIMERS_PER_SECOND;
        Progress progress = new Progress();
        Setting setting = results.setting;
        Stage stage = new Stage(
                setting.run(), setting.seed(), timeline, results, progress, history, busy ? 1_000_000 : 1_000);
        all(actor -> actor.start(stage));
        if (timeline.measureFrom - timeline.now() > TIME_TO_COLLECT.toNanos()) {
            // The clients last for the whole run, and its first collections would each stop them all to copy them.
            System.gc();
        }
        timeline.sleepUntil(0);
        options.onLoadStart.run();
        for (long second = 1; TimeUnit.SECONDS.toNanos(second) <= timeline.stopAt; second++) {
            long nanos = TimeUnit.SECONDS.toNanos(second);
            timeline.sleepUntil(nanos);
            options.say(progress.line(second, nanos <= timeline.measureFrom ? "warm-up" : "measure"));
        }
        timeline.sleepUntil(timeline.stopAt);
        return timeline;
    }

    private void all(Function<Actor, CompletableFuture<Void>> phase) {
        CompletableFuture.allOf(actors.stream().map(phase).toArray(CompletableFuture[]::new))
                .join();
    }

    /** Stops at the first failure. */
    private static <T> void inParallel(Collection<T> items, int threads, Consumer<T> action)
            throws InterruptedException {
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            try {
                List<Future<?>> running = new ArrayList<>();
                items.forEach(item -> running.add(pool.submit(() -> action.accept(item))));
                for (Future<?> one : running) {
                    one.get();
                }
            } catch (ExecutionException e) {
                Throwable cause = e.getCause() == null ? e : e.getCause();
                Throwables.throwIfUnchecked(cause);
                throw new TidelockException(TidelockException.Code.INTERNAL, cause.toString());
            } finally {
                pool.shutdownNow();
            }
        }
    }
}
