package dev.tidelock.client;

/**
 * The ticks after each message of a {@link Link}'s stream that do not count as quiet, since a crowded server has asked for rarer
 * pings. An answered ping grants them all, and each other message takes one away. So a busy stream has none, and leaves a silent
 * server as soon as ever.
 */
final class Grace {
    private int advisedTicks;
    private int grantedTicks;
    private int leftTicks;

    void advise(int ticks) {
        advisedTicks = ticks;
    }

    void heard(boolean afterPing) {
        grantedTicks = Math.max(0, afterPing ? advisedTicks : grantedTicks - 1);
        leftTicks = grantedTicks;
    }

    int leftTicks() {
        return leftTicks;
    }

    /** Returns false if none is left. */
    boolean spendTick() {
        return leftTicks > 0 && leftTicks-- > 0;
    }
}
