package dev.tidelock.cluster.control.deploy;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Forcing;
import dev.tidelock.cluster.catalog.ForgottenNames;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.rollout.JointStop;
import dev.tidelock.cluster.control.rollout.Legacy;
import dev.tidelock.cluster.control.rollout.Removal;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.keys.PartitionNames;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers `undeploy` at the catalog's leader. */
public record Undeploys(CatalogWriter writer, Deployer deployer, Rollouts rollouts, Partitions partitions) {
    private static final Logger LOG = LoggerFactory.getLogger(Undeploys.class);

    /** It need not wait for earlier calls, since it ends what they wait for. */
    public void abandonIfForced(Undeploy request) {
        if (request.force()) {
            partitions.calls().all(partitions.known(request.name()), name -> {
                rollouts.giveUp(new Undeploy(name, true, request.forget()));
                return true;
            });
        }
    }

    public Undeploy.Reply undeploy(Undeploy request, String callId) {
        String name = request.name();
        abandonIfForced(request);
        if (partitions.concerns(name)) {
            return deployer.whenSettled(
                    List.of(name),
                    () -> deployer.whenSettled(partitions.known(name), () -> undeployAll(request, callId)));
        }
        // The lock of the whole keeps a deploy that only asks from seeing one of its partitions go.
        return deployer.whenSettled(Set.copyOf(List.of(PartitionNames.wholeOf(name), name)), () -> {
            // A repeat, after a lost answer, finds it stopped.
            Deployment known = writer.committed().deployments().get(name);
            if (known == null || !known.isStopped()) {
                stop(request);
            } else if (request.forget() && !request.force() && !known.keepsNothing()) {
                requireDone(known);
            }
            long dropped = request.force() ? tellDropped(name, callId) : 0;
            if (request.forget()) {
                forget(List.of(name));
            }
            return new Undeploy.Reply(name, dropped);
        });
    }

    /** It holds the locks of all partitions, and its helpers take none. */
    private Undeploy.Reply undeployAll(Undeploy request, String callId) {
        Calls calls = partitions.calls();
        List<Deployment> family = writer.committed().deployments().family(request.name());
        List<String> names = family.stream().map(Deployment::name).toList();
        List<Deployment> running =
                family.stream().filter(row -> !row.isStopped()).toList();
        if (request.force()) {
            // One that cannot be stopped should refuse the call before any other has been.
            calls.all(running, row -> rollouts.glance(row.name(), row.layout()));
            writer.update(edit -> running.forEach(row -> edit.put(row.in(new Forcing.Halting(row.layout(), false)))));
            rollouts.finishAll(running.stream().map(Deployment::name).toList());
        } else {
            if (request.forget()) {
                calls.all(
                        family.stream()
                                .filter(row -> row.isStopped() && !row.keepsNothing())
                                .toList(),
                        row -> {
                            requireDone(row);
                            return true;
                        });
            }
            stopTogether(running, request.forget());
        }
        // The counts are told only once all have stopped, so that a call which fails halfway hides none.
        List<Long> dropped = calls.all(names, name -> request.force() ? tellDropped(name, callId) : 0L);
        if (request.forget()) {
            forget(names);
        }
        return new Undeploy.Reply(
                request.name(), dropped.stream().mapToLong(Long::longValue).sum());
    }

    private void requireDone(Deployment stopped) {
        List<Found> stocks = rollouts.glance(stopped.name(), stopped.layout());
        Removal.requireDone(stopped.name(), Legacy.unlessHandedOn(stocks, stopped.layout()));
    }

    private void stopTogether(List<Deployment> running, boolean toForget) {
        if (running.isEmpty()) {
            return;
        }
        rollouts.jointStop().stop(running, new JointStop.Plan() {
            @Override
            public void require(Deployment row, List<Found> stocks) {
                Removal.requireStoppable(row.name(), new Undeploying.Stopping(row.layout(), toForget), stocks);
            }

            @Override
            public void decide(Edit edit, List<Deployment> closed) {
                closed.forEach(edit::put);
            }
        });
        rollouts.finishAll(running.stream().map(Deployment::name).toList());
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

    private void forget(List<String> names) {
        List<String> keeping =
                names.stream().filter(name -> !keepsNothing(name)).toList();
        if (keeping.isEmpty()) {
            return;
        }
        writer.update(edit -> keeping.forEach(name -> {
            State.Stopped stopped = stopped(name);
            ForgottenNames.add(edit, name);
            edit.put(new Deployment(
                    name, new Undeploying.Forgetting(stopped.layout(), stopped.dropped(), stopped.toldTo())));
        }));
        rollouts.finishAll(keeping);
        keeping.forEach(name -> LOG.info("Forgot {}", name));
    }

    /** The count is news to the first call that is answered after the loss, and to its repeats. Others dropped nothing. */
    private long tellDropped(String name, String callId) {
        // The row of one partition may be pruned while the others stop.
        if (writer.committed().deployments().get(name) == null) {
            return 0;
        }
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

    private boolean keepsNothing(String name) {
        Deployment row = writer.committed().deployments().get(name);
        return row == null || row.keepsNothing();
    }

    private State.Stopped stopped(String name) {
        return (State.Stopped)
                requireNonNull(writer.committed().deployments().get(name)).state();
    }
}
