package dev.tidelock.cluster.shard;

import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.TracedStep;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gathers the steps of parts that are being traced. A tap opens with its first poll, and closes when polls stop. */
public final class Taps {
    private static final int STEPS_PER_POLL = 1024;
    private static final int VALUE_BYTES = 256;
    private static final Duration IDLE_FOR = Duration.ofSeconds(3);

    /** {@code reader} is a name that no other trace uses. */
    public record Poll(String reader, Queries.PartOf part) {}

    /** The steps since the poll before. */
    public record Steps(List<Trace.Step> all) {}

    public static final Method<Poll, Steps> POLL = new Method<>("trace", Poll.class, Steps.class);

    private record Seen(TracedStep step, long skippedBefore) {}

    private static final class Tap {
        final BlockingQueue<Seen> steps = new ArrayBlockingQueue<>(STEPS_PER_POLL);
        final AtomicLong skipped = new AtomicLong();
        volatile Deadline expiry = Deadline.after(IDLE_FOR);

        void see(TracedStep step) {
            if (steps.offer(new Seen(step, skipped.get()))) {
                skipped.set(0);
            } else {
                skipped.incrementAndGet();
            }
        }
    }

    private record Key(Poll poll, EngineHost host) {}

    private final String self;
    private final Copies copies;
    private final Calls calls;
    private final Map<Key, Tap> taps = new ConcurrentHashMap<>();

    public Taps(String self, Copies copies, Calls calls) {
        this.self = self;
        this.copies = copies;
        this.calls = calls;
    }

    public void serve() {
        calls.serve(POLL, this::poll);
    }

    private Steps poll(Poll poll) {
        Key key = new Key(poll, copies.requireHost(poll.part().shard()));
        Tap fresh = new Tap();
        Tap tap = taps.putIfAbsent(key, fresh);
        if (tap == null) {
            open(key, fresh);
            return new Steps(List.of());
        }
        tap.expiry = Deadline.after(IDLE_FOR);
        List<Seen> seen = new ArrayList<>();
        tap.steps.drainTo(seen);
        return new Steps(seen.stream().map(this::show).toList());
    }

    private void open(Key key, Tap tap) {
        var opened = key.host()
                .<Runnable>ask((engine, done) ->
                        done.complete(engine.admin().trace(key.poll().part().deployment(), tap::see)));
        var _ = calls.background(() -> {
            while (!tap.expiry.passed()) {
                Waiting.sleep(tap.expiry.left());
            }
            taps.remove(key);
            var _ = opened.thenAccept(stop -> key.host().submit(0, _ -> stop.run()));
        });
        Waiting.result(opened);
    }

    private Trace.Step show(Seen seen) {
        TracedStep step = seen.step();
        List<Trace.Use> uses = step.uses().stream()
                .map(use -> new Trace.Use(use.kind().name().toLowerCase(Locale.ROOT), use.name(), excerpt(use.value())))
                .toList();
        return new Trace.Step(Long.toHexString(step.step()), step.negotiated(), self, uses, seen.skippedBefore());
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
