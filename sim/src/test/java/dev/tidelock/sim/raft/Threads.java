package dev.tidelock.sim.raft;

import dev.tidelock.net.Loop;
import dev.tidelock.sim.machine.Bell;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One process's loop, strands and workers. A task runs at one instant. But one beside the loop starts late, and what it
 * hands to others arrives later still, as if it had been slow at its end.
 */
final class Threads implements Loop {
    private final World world;
    private final Runnable onIdle;
    private final Lane loop = new Lane(0, false);
    private @Nullable List<Runnable> handedOn;
    private int unfinished;
    private long pausedUntilNanos;
    private long diskStalledUntilNanos;
    private boolean dead;

    Threads(World world, Runnable onIdle) {
        this.world = world;
        this.onIdle = onIdle;
    }

    boolean isDead() {
        return dead;
    }

    boolean isRunning() {
        return !dead && nowNanos() >= pausedUntilNanos;
    }

    void kill() {
        dead = true;
    }

    void pause(long nanos) {
        pausedUntilNanos = nowNanos() + nanos;
    }

    void stallDisk(long nanos) {
        diskStalledUntilNanos = nowNanos() + nanos;
    }

    /** Does something that others can see, when the present task ends. */
    void handOn(Runnable effect) {
        if (handedOn != null) {
            handedOn.add(effect);
        } else if (!dead) {
            effect.run();
        }
    }

    Executor worker() {
        return new Lane(world.mix.diskMillis, true);
    }

    @Override
    public Executor strand() {
        return new Lane(world.mix.strandMillis, false);
    }

    @Override
    public long nowNanos() {
        return world.clock.nanos();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void atEndOfCycle(Runnable task) {
        loop.execute(task);
    }

    @Override
    public Alarm alarm(Runnable action) {
        return new Bell(world.clock, this::isDead, () -> execute(action));
    }

    private final class Lane implements Executor {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final long delayMillis;
        private final boolean usesDisk;
        private boolean busy;

        Lane(long delayMillis, boolean usesDisk) {
            this.delayMillis = delayMillis;
            this.usesDisk = usesDisk;
        }

        @Override
        public void execute(Runnable task) {
            handOn(() -> {
                unfinished++;
                tasks.add(task);
                if (!busy) {
                    busy = true;
                    later(this::runBatch);
                }
            });
        }

        private void later(Runnable work) {
            boolean late = delayMillis > 0 && world.stormy && world.chance(world.mix.lateness / 4);
            long delayNanos = delayMillis == 0 ? 0 : world.span(late ? 2000 : delayMillis);
            whenRunning(nowNanos() + delayNanos, work);
        }

        private void whenRunning(long atNanos, Runnable work) {
            world.clock.at(atNanos, () -> {
                long resumesNanos = Math.max(pausedUntilNanos, usesDisk ? diskStalledUntilNanos : 0);
                if (nowNanos() < resumesNanos) {
                    whenRunning(resumesNanos, work);
                } else if (!dead) {
                    work.run();
                }
            });
        }

        private void runBatch() {
            int count = usesDisk ? 1 : tasks.size();
            List<Runnable> effects = new ArrayList<>();
            handedOn = delayMillis == 0 ? null : effects;
            for (int left = count; left > 0 && !dead; left--) {
                tasks.remove().run();
            }
            handedOn = null;
            if (effects.isEmpty()) {
                finish(count);
            } else {
                later(() -> {
                    effects.forEach(Threads.this::handOn);
                    finish(count);
                });
            }
        }

        private void finish(int count) {
            unfinished -= count;
            busy = !tasks.isEmpty();
            if (busy) {
                later(this::runBatch);
            } else if (unfinished == 0 && !dead) {
                onIdle.run();
            }
        }
    }
}
