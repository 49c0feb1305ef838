package dev.tidelock.cli.backup;

import dev.tidelock.cluster.api.Backup;
import java.util.List;

/**
 * What one backup consists of.
 *
 * @param takenAt by the clock of the machine that ran the command; only for people to read
 * @param shards the catalog first
 */
public record Manifest(
        int format, String takenAt, Backup.Formats formats, List<String> connectors, List<State> shards) {
    static final int FORMAT = 1;

    /**
     * One shard's state is its {@code chunks}, end to end.
     *
     * @param backlog the further chunks that the state lists
     */
    public record State(
            Backup.Capture capture, long bytes, List<String> chunks, long backlogBytes, List<String> backlog) {
        long allBytes() {
            return bytes + backlogBytes;
        }
    }

    public long bytes() {
        return shards.stream().mapToLong(State::allBytes).sum();
    }
}
