package dev.tidelock.cluster.control.deploy;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Striped;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Deployment.Stage;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.ForgottenNames;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Overrides;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.carry.Difference;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.control.place.Geography;
import dev.tidelock.cluster.control.term.Attempt;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.model.Connector;
import dev.tidelock.model.NearNames;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers deploy and undeploy at the catalog's leader. Requests about one name take turns; others run together. */
public final class Deployer {
    private static final Logger LOG = LoggerFactory.getLogger(Deployer.class);

    /** @param upkeep whether the connector and its rules are those that run */
    private record Recipe(
            String name,
            Connector connector,
            List<PlacementRule> rules,
            Settings settings,
            String digest,
            Set<String> remoteSites,
            Overrides overrides,
            List<Integer> preferredShards,
            boolean upkeep) {}

    private record Placed(Definition definition, Layout layout) {}

    private final CatalogWriter writer;
    private final Roster roster;
    private final Geography geography;
    private final Rollouts rollouts;
    private final Striped<Lock> locks = Striped.lazyWeakLock(1 << 20);

    public Deployer(CatalogWriter writer, Roster roster, Geography geography, Rollouts rollouts) {
        this.writer = writer;
        this.roster = roster;
        this.geography = geography;
        this.rollouts = rollouts;
    }

    /** Goes on with whatever an earlier leader left unfinished. */
    public void resume() {
        writer.committed().deployments().unfinished().filter(Rollout::isNeeded).forEach(deployment -> {
            Lock lock = locks.get(deployment.name());
            if (lock.tryLock()) {
                try {
                    rollouts.resume(deployment.name());
                } finally {
                    lock.unlock();
                }
            }
        });
    }

    public Deploy.Reply deploy(Deploy request, String digest, Attempt attempt) {
        return whenSettled(request.name(), () -> deploySettled(request, digest, attempt));
    }

    /** Answers a deploy that would change nothing: the same again, or a change that is not confirmed. Empty for any other. */
    public Optional<Deploy.Reply> compare(Deploy request, String digest) {
        return whenSettled(request.name(), () -> {
            Deployment running = writer.committed().deployed(request.name());
            if (running != null && isSame(running.layout(), digest)) {
                // Its caller now counts on this connector, so an earlier call that is still on its way must not act.
                writer.update(
                        edit -> edit.setVersion(Subject.connector(request.name()), Long.toString(edit.version())));
            } else if (running == null || request.confirm()) {
                return Optional.empty();
            }
            return Optional.of(deploySettled(request, digest, Attempt.QUESTION));
        });
    }

    private Deploy.Reply deploySettled(Deploy request, String digest, Attempt attempt) {
        String name = request.name();
        Deployment running = writer.committed().deployed(name);
        if (running != null && isSame(running.layout(), digest)) {
            Optional<List<String>> made = attempt.earlierWork();
            return reply(request, running.layout(), made.isPresent(), true, made.orElse(List.of()));
        }
        // Only rules can cut a region, and so give its other nodes a choice of sites.
        Set<String> remoteSites = request.placement().isEmpty() ? Set.of() : geography.remoteSites();
        List<Inheritance.Found> stocks = running == null ? null : glance(request, running.layout());
        // A backlog is not copied merely to even out the shards.
        List<Integer> withBacklogs = Stream.ofNullable(stocks)
                .flatMap(List::stream)
                .filter(found -> found.stock().diskBytes() > 0)
                .map(Inheritance.Found::shard)
                .toList();
        var recipe = new Recipe(
                name,
                request.connector(),
                request.placement(),
                request.settings(),
                digest,
                remoteSites,
                running == null ? Overrides.NONE : new Overrides(request.keep(), request.drop(), null),
                withBacklogs,
                false);
        List<String> difference = new ArrayList<>();
        if (running != null) {
            Placed unsaved = place(new Edit(writer.committed()), recipe);
            difference.addAll(difference(running.layout(), unsaved, stocks));
            if (!request.confirm()) {
                return reply(request, unsaved.layout(), true, false, difference);
            }
        }
        writer.update(edit -> {
            ForgottenNames.admit(edit, name, request.reuse());
            Layout layout = place(edit, recipe).layout();
            Deployment before = edit.base().deployments().get(name);
            edit.put(
                    running == null
                            ? new Deployment(name, Stage.INSTALLING, layout, before == null ? null : before.layout())
                            : new Deployment(name, Stage.FREEZING, running.layout(), layout));
            attempt.noteWork(edit, difference);
        });
        rollouts.finish(name);
        Layout layout = writer.committed().requireDeployed(name).layout();
        LOG.info("Deployed {} on shards {}", name, layout.shards());
        return reply(request, layout, true, true, difference);
    }

    /** An install or a copy that cannot end would otherwise hold the name for ever. */
    public void abandonIfForced(Undeploy request) {
        String name = request.name();
        if (request.force()) {
            rollouts.giveUpCopy(request);
            writer.update(edit -> {
                Deployment stuck = edit.base().deployments().get(name);
                Layout coming = stuck == null ? null : stuck.coming();
                if (stuck != null
                        && coming != null
                        && (stuck.stage() == Stage.INSTALLING || rollouts.isStranded(name))) {
                    edit.put(new Deployment(name, Stage.ABANDONING, coming, stuck.going()));
                }
            });
        }
    }

    public Undeploy.Reply undeploy(Undeploy request, String callId) {
        String name = request.name();
        abandonIfForced(request);
        return whenSettled(name, () -> {
            // A repeat, after a lost answer, finds it stopped.
            Deployment known = writer.committed().deployments().get(name);
            if (known == null || known.stage() != Stage.STOPPED) {
                stop(request);
            } else if (request.forget() && !request.force() && !known.keepsNothing()) {
                Rollout.requireDone(name, rollouts.glance(name, known.layout()));
            }
            long dropped = request.force() ? tellDropped(row(name), callId) : 0;
            if (request.forget() && !row(name).keepsNothing()) {
                forget(row(name));
            }
            return new Undeploy.Reply(name, dropped);
        });
    }

    private void stop(Undeploy request) {
        String name = request.name();
        Deployment running = writer.committed().requireDeployed(name);
        List<Inheritance.Found> stocks = rollouts.glance(name, running.layout());
        Deployment ending = request.force() ? running.at(Stage.FORCING) : running.stopping(request.forget());
        if (!request.force()) {
            Rollout.requireStoppable(ending, stocks);
        }
        writer.update(edit -> edit.put(ending));
        LOG.info("Undeployed {}, dropping {} items", name, rollouts.finish(name));
    }

    private void forget(Deployment stopped) {
        String name = stopped.name();
        writer.update(edit -> {
            ForgottenNames.add(edit, name);
            edit.put(stopped.forgetting());
        });
        rollouts.finish(name);
        LOG.info("Forgot {}", name);
    }

    private Deployment row(String name) {
        return Objects.requireNonNull(writer.committed().deployments().get(name));
    }

    /** The count is news to the first call that is answered after the loss, and to its repeats. Others dropped nothing. */
    private long tellDropped(Deployment stopped, String callId) {
        if (stopped.toldTo() != null) {
            return stopped.toldTo().equals(callId) ? stopped.dropped() : 0;
        }
        if (stopped.dropped() > 0) {
            writer.update(edit -> edit.put(stopped.withToldTo(callId)));
        }
        return stopped.dropped();
    }

    /** A deploy puts back a definition that was lost. */
    private boolean isSame(Layout running, String digest) {
        return running.digest().equals(digest) && writer.hasDefinition(running.id());
    }

    /** Deploys a running connector again, to gather it on a server and keep it there. The caller holds its lock. */
    public void placeAgain(String name, @Nullable String server) {
        Definition present = writer.definition(
                writer.committed().requireDeployed(name).layout().id());
        placeAgain(
                name,
                server,
                present == null ? Overrides.NONE : present.overrides().spent(dropped(name)));
    }

    /** It is a change to the same connector, so both halves of a split buffer are dropped at one instant, between two steps. */
    public Purge.Reply purge(Purge request, String callId) {
        String name = request.connector();
        return whenSettled(name, () -> {
            Layout running = writer.committed().requireDeployed(name).layout();
            // A repeat, after a lost answer, must not drop what has come since.
            if (earlierTry(running, callId) == null) {
                requirePurgeable(running, request);
                var _ = rollouts.glance(name, running);
                placeAgain(name, running.keptAt(), new Overrides(List.of(), List.of(request.buffer()), callId));
            }
            long dropped = progress(name).count();
            LOG.info("Purged {} items from {} of {}", dropped, request.buffer(), name);
            return new Purge.Reply(name, request.buffer(), dropped);
        });
    }

    /** Each run of letters takes a change, as a purge does. A repeat goes on from the last that took effect. */
    public Dead.Outcome release(Dead.Choice request, boolean retry, String callId) {
        String name = request.connector();
        return whenSettled(name, () -> {
            Overrides earlier =
                    earlierTry(writer.committed().requireDeployed(name).layout(), callId);
            if (earlier != null && earlier.progress().found().isEmpty()) {
                throw new ClusterException(
                        ClusterException.Kind.UNCERTAIN,
                        "a server of an earlier release has moved some of the letters; `dead list` shows which are left");
            }
            Overrides.Progress before = earlier == null ? Overrides.Progress.NONE : progress(name);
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
                    placeAgain(name, running.keptAt(), new Overrides(List.of(), List.of(), callId, letters, progress));
                    done += dropped(name);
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

    /** Null unless that call made the running layout. */
    private @Nullable Overrides earlierTry(Layout running, String callId) {
        Definition present = writer.definition(running.id());
        return present != null && callId.equals(present.overrides().purge()) ? present.overrides() : null;
    }

    /** Of the call that made the running layout, with what that change dropped. */
    private Overrides.Progress progress(String name) {
        Definition present = writer.definition(
                writer.committed().requireDeployed(name).layout().id());
        return Objects.requireNonNull(present).overrides().spent(dropped(name)).progress();
    }

    private long dropped(String name) {
        return Objects.requireNonNull(
                        writer.committed().requireDeployed(name).layout().lineage())
                .dropped();
    }

    private static void requirePurgeable(Layout running, Purge request) {
        String buffer = request.buffer();
        List<String> buffers = Lists.transform(running.buffers(), Layout.BufferPlace::name);
        if (!buffers.contains(buffer)) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND,
                    request.connector() + " has no buffer '" + buffer + "'"
                            + NearNames.suggest(buffer, buffers.stream()));
        }
        if (running.tokenBuffers().contains(buffer)
                && !Objects.requireNonNull(running.lineage()).stranded().contains(buffer)) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "buffer " + buffer + " holds only the connector's own tokens, without which it would stop");
        }
    }

    private void placeAgain(String name, @Nullable String server, Overrides overrides) {
        Layout running = writer.committed().requireDeployed(name).layout();
        Definition definition = writer.definition(running.id());
        if (definition == null) {
            ClusterException lost = Waiting.unavailable("its definition was lost when the catalog was recovered");
            throw overrides.purge() == null ? Rollout.cannotMove(name, lost) : Rollout.cannotStop(name, lost);
        }
        var recipe = new Recipe(
                name,
                definition.connector(),
                definition.placement(),
                definition.plan().settings(),
                running.digest(),
                geography.remoteSites(),
                overrides,
                running.shards(),
                true);
        writer.update(edit -> edit.put(new Deployment(
                name,
                Stage.FREEZING,
                running,
                place(edit, recipe, running.withKeptAt(server)).layout())));
        rollouts.finish(name);
    }

    public <T> T whenSettled(String name, Supplier<T> work) {
        Lock lock = locks.get(name);
        lock.lock();
        try {
            writer.confirm();
            rollouts.settle(name);
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    private Placed place(Edit edit, Recipe recipe) {
        Deployment running = edit.base().deployed(recipe.name());
        return place(edit, recipe, running == null ? null : running.layout());
    }

    /** Plans on the edit's catalog, which has the load of every deploy decided before, and so spreads them evenly. */
    private Placed place(Edit edit, Recipe recipe, @Nullable Layout running) {
        if (RestoreMark.isUnfinished(edit.base())) {
            throw new ClusterException(ClusterException.Kind.REFUSED, RestoreMark.UNFINISHED);
        }
        Slots slots =
                new Slots(edit.base(), roster, recipe.name(), recipe.rules(), recipe.remoteSites(), recipe.upkeep());
        slots.prefer(recipe.preferredShards());
        Integer home = running == null ? null : slots.keep(running);
        boolean deadLetters =
                running != null && running.buffers().stream().anyMatch(Layout.BufferPlace::holdsDeadLetters);
        Plan plan;
        try {
            plan = Planner.plan(
                    recipe.name(), edit.version(), recipe.connector(), slots.rules, slots.all(), home, deadLetters);
        } catch (PlanException e) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, String.valueOf(e.getMessage()));
        }
        slots.makeUsed(plan, edit);
        Definition definition =
                new Definition(recipe.connector(), recipe.rules(), plan.with(recipe.settings()), recipe.overrides());
        edit.put(edit.version(), definition);
        String keptAt = Optional.ofNullable(running)
                .map(Layout::keptAt)
                .filter(server -> edit.base().members().stream()
                        .anyMatch(member -> member.server().id().equals(server)))
                .orElse(null);
        return new Placed(
                definition,
                Layouts.of(edit.version(), recipe.digest(), definition).withKeptAt(keptAt));
    }

    /** If a shard does not answer, the difference can still be shown, but the change is not begun. */
    private @Nullable List<Inheritance.Found> glance(Deploy request, Layout running) {
        try {
            return rollouts.glance(request.name(), running);
        } catch (ClusterException e) {
            if (request.confirm() || e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
            return null;
        }
    }

    private List<String> difference(Layout running, Placed next, @Nullable List<Inheritance.Found> stocks) {
        Definition after = next.definition();
        Definition before = writer.definitionBefore(running, next.layout(), after);
        List<String> lines = new ArrayList<>(
                before == null
                        ? List.of("the running connector's definition was lost when the catalog was recovered")
                        : Difference.between(before, after));
        if (stocks == null) {
            lines.add("! what it holds is not known, since one of its shards does not answer");
        } else {
            lines.addAll(Difference.ofItems(new Inheritance(stocks, running, before, after)));
        }
        return lines;
    }

    private Deploy.Reply reply(
            Deploy request, Layout layout, boolean changed, boolean applied, List<String> difference) {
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
                Subject.connector(request.name()).versionIn(writer.committed()));
    }
}
