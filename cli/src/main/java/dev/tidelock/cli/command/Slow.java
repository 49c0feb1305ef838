package dev.tidelock.cli.command;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Speaks up on stderr if some work has not ended after a moment, and now and then after that. Close it to end it. */
final class Slow implements AutoCloseable {
    private static final Duration FIRST = Duration.ofSeconds(2);
    private static final Duration THEN = Duration.ofSeconds(5);

    private final Thread thread;

    /** {@code speak} is told how long the work has taken, on a thread of its own. */
    Slow(Consumer<Duration> speak) {
        long startNanos = System.nanoTime();
        thread = Thread.ofPlatform().daemon().name("progress").start(() -> {
            try {
                for (Duration pause = FIRST; ; pause = THEN) {
                    Thread.sleep(pause);
                    speak.accept(Duration.ofNanos(System.nanoTime() - startNanos));
                }
            } catch (InterruptedException ended) {
                Thread.currentThread().interrupt();
            }
        });
    }

    static Slow saying(String work) {
        return showing(() -> work);
    }

    static Slow showing(Supplier<String> work) {
        return new Slow(taken -> Output.note("%s (%d s)...".formatted(work.get(), taken.toSeconds())));
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
