package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Overrides;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.CatalogWriter;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers `dead retry` and `dead drop` at the catalog's leader. */
public record LetterReleases(CatalogWriter writer, Deployer deployer, Rollouts rollouts) {
    private static final Logger LOG = LoggerFactory.getLogger(LetterReleases.class);

    /** Each run of letters takes a change, as a purge does. A repeat goes on from the last that took effect. */
    public Dead.Outcome release(Dead.Choice request, boolean retry, String callId) {
        String name = request.connector();
        return deployer.whenSettled(name, () -> {
            Overrides earlier =
                    deployer.earlierTry(writer.committed().requireDeployed(name).layout(), callId);
            if (earlier != null && earlier.progress().found().isEmpty()) {
                throw new ClusterException(
                        ClusterException.Kind.UNCERTAIN,
                        "a server of an earlier release has moved some of the letters; `dead list` shows which are left");
            }
            Overrides.Progress before = earlier == null ? Overrides.Progress.NONE : deployer.progress(name);
            var chosen = new ChosenLetters(request.ids(), before.found(), retry);
            long done = before.count();
            while (true) {
                Layout running = writer.committed().requireDeployed(name).layout();
                List<Overrides.Letter> letters = chosen.next(running, rollouts.letters(running));
                if (letters.isEmpty()) {
                    LOG.info("{} {} dead letters of {}", retry ? "Retried" : "Dropped", done, name);
                    return chosen.outcome(done, rollouts.letters(running));
                }
                var progress = new Overrides.Progress(done, chosen.found());
                try {
                    rollouts.settle(name);
                    var _ = rollouts.glance(name, running);
                    deployer.placeAgain(
                            name, running.keptAt(), new Overrides(List.of(), List.of(), callId, letters, progress));
                    done += deployer.dropped(name);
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
