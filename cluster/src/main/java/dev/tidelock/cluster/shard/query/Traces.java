package dev.tidelock.cluster.shard.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.engine.Completion;
import dev.tidelock.engine.TracedStep;
import dev.tidelock.engine.Tracers;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Gathers the steps of parts that are being traced. A tap opens with its first poll, and closes when polls stop. */
public final class Traces {
    private static final int STEPS_PER_POLL = 1024;
    private static final int VALUE_BYTES = 256;
    private static final int REMEMBERED_RUNS = 10_000;
    private static final Duration IDLE_FOR = Duration.ofSeconds(3);

    /** {@code reader} is a name that no other trace uses. */
    public record Poll(String reader, Queries.PartOf part) {}

    /** One part under one leader, as a reader follows it. {@code origin} tells it from its deployment's other parts. */
    public record Run(String reader, String server, String id, int origin) {}

    /** A step, and its place among its part's. */
    public record Numbered(long number, Trace.Step step) {}

    /**
     * The steps since the poll before.
     *
     * @param run null if the shard does not have the part
     * @param count how many steps the part has taken
     */
    public record Steps(@Nullable Run run, long count, List<Numbered> all) {}

    public static final Method<Poll, Steps> POLL = new Method<>("trace", Poll.class, Steps.class);

    /** Asks a run's own server for the rest of it, once the part or the lead has gone from there. */
    public static final Method<Run, Steps> REST = new Method<>("trace-rest", Run.class, Steps.class);

    /** How many steps a part has taken, or 0 if the shard does not have it. */
    public static final Method<Queries.PartOf, Long> COUNT =
            new Method<>("trace-count", Queries.PartOf.class, Long.class);

    private static final class Tap {
        final BlockingQueue<TracedStep> steps = new ArrayBlockingQueue<>(STEPS_PER_POLL);
        volatile Deadline expiry = Deadline.after(IDLE_FOR);
    }

    private final String self;
    private final Copies copies;
    private final Calls calls;
    private final Map<Run, Tap> taps = new ConcurrentHashMap<>();
    private final LoadingCache<Tracers, String> runIds =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(() -> Chance.uuid()));

    /** A run's count outlasts its taps, for a reader that comes back late. */
    private final Cache<String, Tracers> runs = CacheBuilder.newBuilder()
            .maximumSize(REMEMBERED_RUNS)
            .ticker(Time.TICKER)
            .expireAfterAccess(Duration.ofHours(1))
            .build();

    public Traces(String self, Copies copies, Calls calls) {
        this.self = self;
        this.copies = copies;
        this.calls = calls;
    }

    public void serve() {
        calls.serve(POLL, this::poll);
        calls.serve(COUNT, this::count);
        calls.serve(REST, run -> {
            Tracers tracers = runs.getIfPresent(run.id());
            return drain(run, tracers == null ? 0 : tracers.steps());
        });
    }

    private long count(Queries.PartOf part) {
        return Waiting.result(copies.requireHost(part.shard()).<Long>ask((engine, done) -> {
            Tracers tracers = engine.admin().tracers(part.deployment());
            done.complete(tracers == null ? 0 : tracers.steps());
        }));
    }

    private Steps poll(Poll poll) {
        EngineHost host = copies.requireHost(poll.part().shard());
        Steps found = Waiting.result(host.<Steps>ask((engine, done) -> {
            Tracers tracers = engine.admin().tracers(poll.part().deployment());
            done.complete(
                    tracers == null
                            ? new Steps(null, 0, List.of())
                            : new Steps(keepOpen(poll.reader(), host, tracers), tracers.steps(), List.of()));
        }));
        Run run = found.run();
        return run == null ? found : drain(run, found.count());
    }

    /** On the engine's thread. */
    private Run keepOpen(String reader, EngineHost host, Tracers tracers) {
        var run = new Run(reader, self, runIds.getUnchecked(tracers), tracers.origin());
        runs.put(run.id(), tracers);
        Tap open = taps.get(run);
        if (open != null) {
            open.expiry = Deadline.after(IDLE_FOR);
            return run;
        }
        Tap tap = new Tap();
        taps.put(run, tap);
        Runnable stop = tracers.add(tap.steps::offer);
        var _ = calls.background(() -> {
            while (!tap.expiry.passed()) {
                Waiting.sleep(tap.expiry.left());
            }
            taps.remove(run);
            host.submit(0, _ -> stop.run());
        });
        return run;
    }

    private Steps drain(Run run, long count) {
        List<TracedStep> seen = new ArrayList<>();
        Tap tap = taps.get(run);
        if (tap != null) {
            tap.steps.drainTo(seen);
        }
        return new Steps(run, count, seen.stream().map(this::show).toList());
    }

    private Numbered show(TracedStep step) {
        List<Trace.Use> uses = step.uses().stream().map(Traces::show).toList();
        return new Numbered(
                step.number(),
                new Trace.Step(
                        Long.toHexString(step.step()),
                        step.negotiated(),
                        self,
                        uses,
                        0,
                        null,
                        TimesOfDay.format(step.epochMillis())));
    }

    private static Trace.Use show(TracedStep.Use use) {
        Completion by = use.completion();
        return new Trace.Use(
                use.kind().name().toLowerCase(Locale.ROOT),
                use.name(),
                excerpt(use.value()),
                by == null ? null : by.client(),
                by == null ? null : by.firstSeq());
    }

    private static @Nullable String excerpt(@Nullable Value value) {
        if (value == null) {
            return null;
        }
        if (value.opaque() || value.size() <= VALUE_BYTES) {
            return value.toString();
        }
        int end = VALUE_BYTES;
        // A cut inside a character would show another one.
        while (end > 0 && (value.bytes().byteAt(end) & 0xC0) == 0x80) {
            end--;
        }
        return value.bytes().substring(0, end).toStringUtf8() + "... (" + value.size() + " bytes in all)";
    }
}
