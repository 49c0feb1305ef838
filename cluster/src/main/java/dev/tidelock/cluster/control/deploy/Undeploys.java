package dev.tidelock.cluster.control.deploy;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Forcing;
import dev.tidelock.cluster.catalog.ForgottenNames;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.rollout.Removal;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.CatalogWriter;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers `undeploy` at the catalog's leader. */
public record Undeploys(CatalogWriter writer, Deployer deployer, Rollouts rollouts) {
    private static final Logger LOG = LoggerFactory.getLogger(Undeploys.class);

    /** It need not wait for earlier calls, since it ends what they wait for. */
    public void abandonIfForced(Undeploy request) {
        if (request.force()) {
            rollouts.giveUp(request);
        }
    }

    public Undeploy.Reply undeploy(Undeploy request, String callId) {
        String name = request.name();
        abandonIfForced(request);
        return deployer.whenSettled(name, () -> {
            // A repeat, after a lost answer, finds it stopped.
            Deployment known = writer.committed().deployments().get(name);
            if (known == null || !known.isStopped()) {
                stop(request);
            } else if (request.forget() && !request.force() && !known.keepsNothing()) {
                Removal.requireDone(name, rollouts.glance(name, known.layout()));
            }
            long dropped = request.force() ? tellDropped(name, callId) : 0;
            if (request.forget() && !row(name).keepsNothing()) {
                forget(name);
            }
            return new Undeploy.Reply(name, dropped);
        });
    }

    private void stop(Undeploy request) {
        String name = request.name();
        Deployment running = writer.committed().requireDeployed(name);
        List<Found> stocks = rollouts.glance(name, running.layout());
        var stopping = new Undeploying.Stopping(running.layout(), request.forget());
        if (!request.force()) {
            Removal.requireStoppable(name, stopping, stocks);
        }
        writer.update(edit ->
                edit.put(running.in(request.force() ? new Forcing.Halting(running.layout(), false) : stopping)));
        rollouts.finish(name);
        LOG.info("Undeployed {}, dropping {} items", name, stopped(name).dropped());
    }

    private void forget(String name) {
        State.Stopped stopped = stopped(name);
        var forgetting = new Undeploying.Forgetting(stopped.layout(), stopped.dropped(), stopped.toldTo());
        writer.update(edit -> {
            ForgottenNames.add(edit, name);
            edit.put(new Deployment(name, forgetting));
        });
        rollouts.finish(name);
        LOG.info("Forgot {}", name);
    }

    /** The count is news to the first call that is answered after the loss, and to its repeats. Others dropped nothing. */
    private long tellDropped(String name, String callId) {
        State.Stopped stopped = stopped(name);
        if (stopped.toldTo() != null) {
            return stopped.toldTo().equals(callId) ? stopped.dropped() : 0;
        }
        if (stopped.dropped() > 0) {
            var told = new State.Stopped(stopped.layout(), stopped.dropped(), callId);
            writer.update(edit -> edit.put(new Deployment(name, told)));
        }
        return stopped.dropped();
    }

    private Deployment row(String name) {
        return requireNonNull(writer.committed().deployments().get(name));
    }

    private State.Stopped stopped(String name) {
        return (State.Stopped) row(name).state();
    }
}
