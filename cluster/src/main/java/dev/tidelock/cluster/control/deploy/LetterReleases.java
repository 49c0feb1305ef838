package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.CatalogWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers `dead retry` and `dead drop` at the catalog's leader. */
public record LetterReleases(CatalogWriter writer, Deployer deployer, Rollouts rollouts, Partitions partitions) {
    private static final Logger LOG = LoggerFactory.getLogger(LetterReleases.class);

    /** Each partition looks for all the letters. If one refuses, those that no other has may be its own, and have stayed. */
    public Dead.Outcome release(Dead.Choice request, boolean retry, String callId) {
        Partitions.Results<Dead.Outcome> all = partitions.ifDivided(
                request.connector(), name -> releaseInOne(new Dead.Choice(name, request.ids()), retry, callId));
        if (all == null) {
            return releaseInOne(request, retry, callId);
        }
        long done = all.sum(Dead.Outcome::done);
        List<Dead.Outcome> outcomes = done == 0 ? all.orRefuse("") : all.answers();
        Set<String> unknown = new LinkedHashSet<>(request.ids());
        outcomes.forEach(outcome -> unknown.retainAll(Set.copyOf(outcome.unknown())));
        long stayed = all.sum(Dead.Outcome::stayed);
        return all.refusals().isEmpty()
                ? new Dead.Outcome(done, stayed, List.copyOf(unknown))
                : new Dead.Outcome(done, stayed + unknown.size(), List.of());
    }

    /** Each run of letters takes a change, as a purge does. A repeat goes on from the last that took effect. */
    private Dead.Outcome releaseInOne(Dead.Choice request, boolean retry, String callId) {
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
