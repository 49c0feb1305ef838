package dev.tidelock.cluster.api;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * A copy that a server keeps unused, and that holds records which its shard lacks.
 *
 * @param folder on that server
 * @param connectors those whose acknowledged operations it may hold
 */
public record SetAside(String id, String server, int shard, String folder, List<String> connectors) {
    private static final int NAMES_SHOWN = 20;

    /** Has {@code status} report these copies no more. Their files stay. */
    public record Dismiss(List<String> ids) {
        public Dismiss {
            checkArgument(
                    ids != null && !ids.isEmpty() && ids.stream().allMatch(id -> id != null), "give the field 'ids'");
        }
    }

    public record Dismissed(List<SetAside> copies) {}

    public String inWords() {
        String names = String.join(", ", connectors.subList(0, Math.min(connectors.size(), NAMES_SHOWN)))
                + (connectors.size() > NAMES_SHOWN ? " and " + (connectors.size() - NAMES_SHOWN) + " more" : "");
        String loss = shard == 0
                ? "deploys or other changes"
                : "acknowledged operations" + (connectors.isEmpty() ? "" : " of " + names);
        return ("server %s has set aside a copy of shard %d with records that the shard lacks, so %s may be lost."
                        + " Its files are in %s. Once that is dealt with, run `tidelock dismiss %s`")
                .formatted(server, shard, loss, folder, id);
    }
}
