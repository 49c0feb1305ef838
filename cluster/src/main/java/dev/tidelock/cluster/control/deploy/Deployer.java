package dev.tidelock.cluster.control.deploy;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.ForgottenNames;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.carry.Difference;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.cluster.control.deploy.Recipe.Placed;
import dev.tidelock.cluster.control.place.Geography;
import dev.tidelock.cluster.control.rollout.Refusals;
import dev.tidelock.cluster.control.rollout.Rollout;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.Attempt;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers `deploy` at the catalog's leader, and places connectors for other calls. Calls about one name take turns; others run together. */
public final class Deployer {
    private static final Logger LOG = LoggerFactory.getLogger(Deployer.class);

    private final CatalogWriter writer;
    private final Roster roster;
    private final Geography geography;
    private final Rollouts rollouts;
    private final LoadingCache<String, Lock> locks =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new ReentrantLock()));

    public Deployer(CatalogWriter writer, Roster roster, Geography geography, Rollouts rollouts) {
        this.writer = writer;
        this.roster = roster;
        this.geography = geography;
        this.rollouts = rollouts;
    }

    /** Goes on with whatever an earlier leader left unfinished. */
    public void resume() {
        writer.committed().deployments().unfinished().filter(Rollout::isNeeded).forEach(deployment -> {
            Lock lock = locks.getUnchecked(deployment.name());
            if (lock.tryLock()) {
                try {
                    rollouts.resume(deployment.name());
                } finally {
                    lock.unlock();
                }
            }
        });
    }

    Deploy.Reply deploy(Deploy request, String digest, Attempt attempt) {
        return whenSettled(request.name(), () -> deploySettled(request, digest, attempt));
    }

    /** See {@link PartitionDeploys#compare}. */
    Optional<Deploy.Reply> compareSettled(Deploy request, String digest) {
        Deployment running = writer.committed().deployed(request.name());
        if (running != null && isSame(running.layout(), digest)) {
            reaffirm(request.name(), List.of(running));
        } else if (running == null || request.confirm()) {
            return Optional.empty();
        }
        return Optional.of(deploySettled(request, digest, Attempt.QUESTION));
    }

    /** A caller now counts on these as they run, so an earlier call that is still on its way must not act. */
    void reaffirm(String name, List<Deployment> running) {
        writer.update(edit -> {
            edit.setVersion(Subject.connector(name), Long.toString(edit.version()));
            running.stream()
                    .filter(row -> row.state() instanceof State.Running state && state.mismatch() != null)
                    .forEach(row -> edit.put(row.in(new State.Running(row.layout()))));
        });
    }

    Deploy.Reply deploySettled(Deploy request, String digest, Attempt attempt) {
        String name = request.name();
        Deployment running = writer.committed().deployed(name);
        if (running != null && isSame(running.layout(), digest)) {
            Optional<List<String>> made = attempt.earlierWork();
            return reply(request, running.layout(), made.isPresent(), true, made.orElse(List.of()));
        }
        Refusals.requireLevel(name, request.connector(), writer.committed().level());
        List<Found> stocks = running == null ? null : glance(request, running.layout());
        // A backlog is not copied merely to even out the shards.
        List<Integer> withBacklogs = Stream.ofNullable(stocks)
                .flatMap(List::stream)
                .filter(found -> found.stock().diskBytes() > 0)
                .map(Found::shard)
                .toList();
        // Nor does a partition leave the place that keeps it apart from the others.
        Recipe recipe = running == null
                ? recipe(request, digest, Intent.Flagged.NONE, List.of())
                : recipe(
                        request,
                        digest,
                        new Intent.Flagged(request.keep(), request.drop()),
                        running.layout().partitioning() == null
                                ? withBacklogs
                                : running.layout().shards());
        List<String> difference = new ArrayList<>();
        if (running != null) {
            Placed unsaved = place(new Edit(writer.committed()), recipe);
            difference.addAll(difference(name, running.layout(), unsaved, stocks));
            if (!request.confirm()) {
                return reply(request, unsaved.layout(), true, false, difference);
            }
        }
        writer.update(edit -> {
            if (running == null) {
                ForgottenNames.admitFamily(edit, name, request.reuse());
            }
            Layout layout = place(edit, recipe).layout();
            Deployment before = edit.base().deployments().get(name);
            edit.put(
                    running == null
                            ? new Deployment(
                                    name, new Deploying.Installing(layout, before == null ? null : before.layout()))
                            : new Deployment(name, new Changing.Freezing(running.layout(), layout)));
            attempt.noteWork(edit, difference);
        });
        List<String> decided = rollouts.finish(name)
                .map(heirs -> Difference.asDecided(difference, heirs))
                .orElse(difference);
        Layout layout = deployedLayout(name);
        LOG.info("Deployed {} on shards {}", name, layout.shards());
        return reply(request, layout, true, true, decided);
    }

    /** For a call that holds the name's lock. Only a forced undeploy does not wait for that. */
    Layout deployedLayout(String name) {
        Deployment row = writer.committed().deployed(name);
        if (row == null) {
            throw new ClusterException(
                    ClusterException.Kind.UNCERTAIN,
                    "a forced undeploy of " + name + " has overtaken this call; it may have taken effect before that");
        }
        return row.layout();
    }

    Recipe recipe(Deploy request, String digest, Intent intent, List<Integer> preferredShards) {
        // Only rules can cut a region, and so give its other nodes a choice of sites.
        Set<String> remoteSites = request.placement().isEmpty() ? Set.of() : geography.remoteSites();
        return new Recipe(
                request.name(),
                request.connector(),
                request.placement(),
                request.fullSettings(),
                digest,
                remoteSites,
                intent,
                preferredShards,
                false);
    }

    /** A deploy puts back a definition that was lost. */
    boolean isSame(Layout running, String digest) {
        return running.digest().equals(digest) && writer.hasDefinition(running.id());
    }

    /** Deploys a running connector again, to gather it on a server and keep it there. The caller holds its lock. */
    public void placeAgain(String name, @Nullable String server) {
        placeAgain(name, server, lastUpkeep(name).<Intent>map(spent -> spent).orElse(Intent.Flagged.NONE));
    }

    /** Makes a change to the same connector, and returns its call's progress. The caller holds its lock. */
    Intent.Progress keepUp(String name, Intent.Upkeep upkeep) {
        Layout running = writer.committed().requireDeployed(name).layout();
        var _ = rollouts.glance(name, running);
        placeAgain(name, running.keptAt(), upkeep);
        return progress(name, upkeep.callId()).orElseThrow();
    }

    /** Empty unless that call made the running layout. */
    Optional<Intent.Progress> progress(String name, String callId) {
        return lastUpkeep(name).filter(spent -> spent.callId().equals(callId)).map(Intent.Spent::progress);
    }

    private Optional<Intent.Spent> lastUpkeep(String name) {
        Layout running = writer.committed().requireDeployed(name).layout();
        Definition present = writer.definition(running.id());
        return present != null && present.intent() instanceof Intent.Upkeep upkeep
                ? Optional.of(
                        upkeep.after(Objects.requireNonNull(running.lineage()).dropped()))
                : Optional.empty();
    }

    private void placeAgain(String name, @Nullable String server, Intent intent) {
        Layout running = writer.committed().requireDeployed(name).layout();
        Definition definition = writer.definition(running.id());
        if (definition == null) {
            ClusterException lost = Waiting.unavailable("its definition was lost when the catalog was recovered");
            throw intent instanceof Intent.Upkeep ? Refusals.cannotStop(name, lost) : Refusals.cannotMove(name, lost);
        }
        var recipe = new Recipe(
                name,
                definition.connector(),
                definition.placement(),
                definition.plan().settings(),
                running.digest(),
                geography.remoteSites(),
                intent,
                running.shards(),
                true);
        writer.update(edit -> edit.put(new Deployment(
                name,
                new Changing.Freezing(
                        running, place(edit, recipe, running.withKeptAt(server)).layout()))));
        rollouts.finish(name);
    }

    public <T> T whenSettled(String name, Supplier<T> work) {
        return whenSettled(List.of(name), work);
    }

    <T> T whenSettled(Collection<String> names, Supplier<T> work) {
        List<Lock> held = names.stream().sorted().map(locks::getUnchecked).toList();
        held.forEach(Lock::lock);
        try {
            writer.confirm();
            names.forEach(rollouts::resume);
            names.forEach(rollouts::settle);
            return work.get();
        } finally {
            held.forEach(Lock::unlock);
        }
    }

    private Placed place(Edit edit, Recipe recipe) {
        Deployment running = edit.base().deployed(recipe.name());
        return place(edit, recipe, running == null ? null : running.layout());
    }

    private Placed place(Edit edit, Recipe recipe, @Nullable Layout running) {
        return recipe.place(edit, edit.version(), recipe.slots(edit, roster), running);
    }

    /** If a shard does not answer, the difference can still be shown, but the change is not begun. */
    private @Nullable List<Found> glance(Deploy request, Layout running) {
        try {
            return rollouts.glance(request.name(), running);
        } catch (ClusterException e) {
            if (request.confirm() || e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
            return null;
        }
    }

    private List<String> difference(String name, Layout running, Placed next, @Nullable List<Found> stocks) {
        Definition after = next.definition();
        Definition before = writer.definitionBefore(running, next.layout(), after);
        List<String> lines = new ArrayList<>(
                before == null
                        ? List.of("the running connector's definition was lost when the catalog was recovered")
                        : Difference.between(before, after));
        if (stocks == null) {
            lines.add("! what it holds is not known, since one of its shards does not answer");
        } else {
            var inheritance = new Inheritance(stocks, running, before, after);
            // Once the change is logged, it may be too late.
            Refusals.requireUncontested(name, inheritance, writer.committed().level());
            lines.addAll(Difference.ofItems(inheritance));
        }
        return lines;
    }

    Deploy.Reply reply(Deploy request, Layout layout, boolean changed, boolean applied, List<String> difference) {
        List<Port> ports = request.connector().ports().stream()
                .map(port -> Port.of(port.name(), port.operation()))
                .toList();
        Layout.Size size = layout.size();
        return new Deploy.Reply(
                request.name(),
                changed,
                applied,
                difference,
                ports,
                size.channels(),
                size.regions(),
                size.fragments(),
                Subject.connector(request.name()).versionIn(writer.committed()),
                request.partitions() == null ? null : request.partitions().count());
    }
}
