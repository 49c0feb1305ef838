package dev.tidelock.cluster.api;

/** Asks how far an upgrade is, or with {@code finish} turns on the formats of the release that all servers run. */
public record Upgrade(boolean finish) {
    /**
     * How it is after the call.
     *
     * @param level of the formats in use
     * @param canFinish whether every server answers, and has the same later level
     */
    public record Reply(int level, boolean canFinish, String message) {}
}
