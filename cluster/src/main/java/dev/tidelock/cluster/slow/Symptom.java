package dev.tidelock.cluster.slow;

/**
 * One way in which a server is far worse than its peers.
 *
 * @param millis the server's own figure
 * @param peersMillis the same figure of its peers; 0 for {@link Cause#CLIENTS}
 */
public record Symptom(Cause cause, long millis, long peersMillis) {
    /** What is at fault. */
    public enum Cause {
        DISK,
        PROCESSOR,
        LINKS,
        CLIENTS
    }

    /** For an operator. They follow "since". */
    public String words() {
        return switch (cause) {
            case DISK -> "its disk took %d ms for an fsync, and its peers' %d ms".formatted(millis, peersMillis);
            case PROCESSOR ->
                "it lacked processor time: it answered %d ms late, and its peers %d ms".formatted(millis, peersMillis);
            case LINKS ->
                "its network links added %d ms to a round trip, and its peers' %d ms".formatted(millis, peersMillis);
            case CLIENTS -> "clients that reached its peers could not reach it";
        };
    }
}
