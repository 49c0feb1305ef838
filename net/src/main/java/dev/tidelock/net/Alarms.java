package dev.tidelock.net;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A loop's alarms. They are set again in nearly every cycle, which here costs one write and no allocation. */
final class Alarms {
    private final List<Entry> all = new CopyOnWriteArrayList<>();
    private final Runnable onSooner;

    private final class Entry implements Loop.Alarm {
        final Runnable action;
        final AtomicLong atNanos = new AtomicLong(Loop.NEVER);

        Entry(Runnable action) {
            this.action = action;
        }

        @Override
        public void set(long nanos) {
            if (nanos < atNanos.getAndSet(nanos)) {
                onSooner.run();
            }
        }

        @Override
        public void close() {
            all.remove(this);
        }
    }

    Alarms(Runnable onSooner) {
        this.onSooner = onSooner;
    }

    Loop.Alarm add(Runnable action) {
        var alarm = new Entry(action);
        all.add(alarm);
        return alarm;
    }

    long nextNanos() {
        long next = Loop.NEVER;
        for (Entry alarm : all) {
            next = Math.min(next, alarm.atNanos.get());
        }
        return next;
    }

    void ring(long nowNanos, Executor runner) {
        for (Entry alarm : all) {
            long at = alarm.atNanos.get();
            if (at <= nowNanos && alarm.atNanos.compareAndSet(at, Loop.NEVER)) {
                runner.execute(alarm.action);
            }
        }
    }
}
