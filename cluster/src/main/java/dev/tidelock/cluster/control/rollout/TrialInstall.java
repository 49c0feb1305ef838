package dev.tidelock.cluster.control.rollout;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Part;
import dev.tidelock.net.Bugs;
import java.util.List;

/**
 * Installs a part on a scratch shard first. A real shard whose engine throws gives up its lead, at every retry, and an
 * install cannot be taken back once another of its parts has begun to deliver the items that it inherited.
 */
final class TrialInstall {

    private TrialInstall() {}

    /** Throws a refusal if a leader or a follower would fail on the install. */
    static void requireInstallable(Part part) {
        try {
            ShardState state = CommittedState.empty(part.shard());
            Engine engine = state.lead(1, 0);
            engine.admin().install(part, List.of(), () -> {});
            ByteString record = engine.turn(0).record();
            if (record != null) {
                state.apply(record);
            }
        } catch (RuntimeException | StackOverflowError e) {
            Bugs.report("A new connector would break shard " + part.shard(), e);
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    part.connector() + " met a bug in a trial start, which the log of the catalog's leader shows (" + e
                            + "); nothing changed");
        }
    }
}
