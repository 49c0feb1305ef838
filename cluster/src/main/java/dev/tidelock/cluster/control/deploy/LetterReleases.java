package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.CatalogWriter;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers `dead retry` and `dead drop` at the catalog's leader. */
public record LetterReleases(CatalogWriter writer, Deployer deployer, Rollouts rollouts) {
    private static final Logger LOG = LoggerFactory.getLogger(LetterReleases.class);

    /** Each run of letters takes a change, as a purge does. A repeat goes on from the last that took effect. */
    public Dead.Outcome release(Dead.Choice request, boolean retry, String callId) {
        String name = request.connector();
        return deployer.whenSettled(name, () -> {
            Optional<Intent.Progress> earlier = deployer.progress(name, callId);
            if (earlier.isPresent() && earlier.get().found().isEmpty()) {
                throw new ClusterException(
                        ClusterException.Kind.UNCERTAIN,
                        "a server of an earlier release has moved some of the letters; `dead list` shows which are left");
            }
            Intent.Progress before = earlier.orElse(Intent.Progress.NONE);
            var chosen = new ChosenLetters(request.ids(), before.found(), retry);
            long done = before.count();
            while (true) {
                Layout running = writer.committed().requireDeployed(name).layout();
                List<Intent.Letter> letters = chosen.next(running, rollouts.letters(running));
                if (letters.isEmpty()) {
                    LOG.info("{} {} dead letters of {}", retry ? "Retried" : "Dropped", done, name);
                    return chosen.outcome(done, rollouts.letters(running));
                }
                var progress = new Intent.Progress(done, chosen.found());
                try {
                    rollouts.settle(name);
                    done = deployer.keepUp(name, new Intent.Release(callId, letters, progress))
                            .count();
                } catch (ClusterException e) {
                    // A refusal would deny what has been done, so these letters count among those that stayed.
                    if (done == 0 || e.kind() == ClusterException.Kind.UNAVAILABLE) {
                        throw e;
                    }
                    LOG.warn("{} dead letters of {} stay: {}", letters.size(), name, e.getMessage());
                }
            }
        });
    }
}
