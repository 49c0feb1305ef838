package dev.tidelock.bench;

import dev.tidelock.bench.Workload.Entry;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.TakeCredits;

/** Decides how many takes a reader grants while it is active. */
interface TakeWindow {
    int wanted(int outstanding, long nowNanos);

    /** The reader's burst has ended, having completed this many takes. */
    default void paused(long completed) {}

    static TakeWindow of(Entry entry) {
        if (entry.takesPerSecond() > 0) {
            return new Paced(entry.takesPerSecond() / entry.clients(), entry.window());
        }
        if (entry.window() > 0) {
            return (outstanding, _) -> entry.window() - outstanding;
        }
        return entry.burst().pauses() ? new Bursty() : unlimited();
    }

    static TakeWindow unlimited() {
        TakeCredits credits = new TakeCredits(SessionOptions.MAX_WINDOW);
        return (outstanding, _) -> credits.topUp(outstanding);
    }

    /** Grants at a steady rate. Unused takes pile up for at most a quarter of a second's worth. */
    final class Paced implements TakeWindow {
        private final double perNano;
        private final int mostOutstanding;
        private double earned;
        private long earnedAtNanos;

        Paced(double perSecond, int window) {
            perNano = perSecond / 1e9;
            mostOutstanding = window > 0 ? window : (int) Math.ceil(perSecond / 4);
        }

        @Override
        public int wanted(int outstanding, long nowNanos) {
            earned += Math.max(0, nowNanos - earnedAtNanos) * perNano;
            earnedAtNanos = Math.max(earnedAtNanos, nowNanos);
            int count = (int) Math.min(earned, mostOutstanding - outstanding);
            earned = Math.min(earned - count, 1);
            return count;
        }
    }

    /** Grants a little more than the last burst used, because every take left over costs the cluster a refusal. */
    final class Bursty implements TakeWindow {
        private static final int MIN_STOCK = 16;

        private int stock = 64;

        @Override
        public int wanted(int outstanding, long nowNanos) {
            return outstanding == 0 ? stock : outstanding < stock / 8 ? stock / 4 : 0;
        }

        @Override
        public void paused(long completed) {
            stock = Math.clamp((stock + completed * 3 / 2) / 2, MIN_STOCK, SessionOptions.MAX_WINDOW);
        }
    }
}
