package dev.tidelock.cluster.control.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.ForgottenNames;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.carry.Difference;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.deploy.Recipe.Placed;
import dev.tidelock.cluster.control.rollout.JointStart;
import dev.tidelock.cluster.control.rollout.JointStop;
import dev.tidelock.cluster.control.rollout.Legacy;
import dev.tidelock.cluster.control.rollout.Refusals;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.Attempt;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.compiler.Separability;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Settings;
import dev.tidelock.net.Levels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers `deploy` at the catalog's leader and leaves to {@link Deployer} a name that has had no partitions and gets none. Each partition is an
 * ordinary connector, and nothing but their rows says that they belong together.
 *
 * <p>All that run have one {@link Partitioning#epoch}. A deploy that divides the keys alike adds those that are missing, in one
 * edit, and changes the others a few at a time. Any other stops them all, and installs the new ones in the edit that decides that.
 */
public final class PartitionDeploys {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionDeploys.class);
    private static final int MOST_LINES = 100;

    private final CatalogWriter writer;
    private final Roster roster;
    private final Deployer deployer;
    private final Rollouts rollouts;
    private final Partitions partitions;

    public PartitionDeploys(
            CatalogWriter writer, Roster roster, Deployer deployer, Rollouts rollouts, Partitions partitions) {
        this.writer = writer;
        this.roster = roster;
        this.deployer = deployer;
        this.rollouts = rollouts;
        this.partitions = partitions;
    }

    public Deploy.Reply deploy(CheckedDeploy checked, Attempt attempt) {
        return answer(checked, attempt).orElseThrow();
    }

    /** Answers a deploy that would change nothing: the same again, or a change that is not confirmed. Empty for any other. */
    public Optional<Deploy.Reply> compare(CheckedDeploy checked) {
        return answer(checked, Attempt.QUESTION);
    }

    private Optional<Deploy.Reply> answer(CheckedDeploy asked, Attempt attempt) {
        String name = asked.request().name();
        String whole = PartitionNames.wholeOf(name);
        // A question takes no turn with the calls that act, so this lock keeps it from seeing one of them half done.
        return deployer.whenSettled(whole, () -> {
            boolean plain = asked.request().partitions() == null && whole.equals(name) && !partitions.concerns(whole);
            if (!plain) {
                deployer.whenSettled(partitions.known(name), () -> true);
                return new Call(asked, attempt).answer();
            }
            CheckedDeploy checked = over(asked, writer.committed().deployed(name));
            return attempt.isQuestion()
                    ? deployer.compareSettled(checked.request(), checked.digest())
                    : Optional.of(deployer.deploySettled(checked.request(), checked.digest(), attempt));
        });
    }

    /** With that row's value of each setting that was not named. */
    private CheckedDeploy over(CheckedDeploy asked, @Nullable Deployment running) {
        // A wide definition is costly to read, and the same digest means that it has no other settings.
        return asked.over(Optional.ofNullable(running)
                .map(Deployment::layout)
                .filter(layout -> !layout.digest().equals(asked.digest()))
                .map(layout -> writer.definition(layout.id()))
                .map(definition -> definition.plan().settings())
                .orElse(Settings.DEFAULT));
    }

    /** One try, on rows that are settled. */
    private final class Call {
        private final Deploy request;
        private final String digest;
        private final Attempt attempt;
        private final String whole;
        private final List<Deployment> family;
        private final List<Deployment> running;

        /** Null if the name is to run without partitions. Its epoch is 0 if that is to be a new one. */
        private final @Nullable Partitioning wanted;

        private final List<String> targets;

        /** What the deploy means for the partitions that run, by their digests. Each keeps its own settings. */
        private final Map<String, CheckedDeploy> byDigest = new HashMap<>();

        Call(CheckedDeploy asked, Attempt attempt) {
            this.attempt = attempt;
            String name = asked.request().name();
            whole = PartitionNames.wholeOf(name);
            family = writer.committed().deployments().family(whole);
            running = family.stream().filter(row -> !row.isStopped()).toList();
            Deployment own = writer.committed().deployed(name);
            List<Deployment> concerned = own == null ? running : List.of(own);
            concerned.forEach(row -> byDigest.computeIfAbsent(row.layout().digest(), _ -> over(asked, row)));
            CheckedDeploy usual = concerned.isEmpty() ? over(asked, null) : meantFor(concerned.getFirst());
            request = usual.request();
            digest = usual.digest();
            wanted = wanted();
            targets = wanted == null || !whole.equals(request.name())
                    ? List.of(request.name())
                    : IntStream.range(0, wanted.count())
                            .mapToObj(index -> PartitionNames.of(whole, index))
                            .toList();
        }

        private CheckedDeploy meantFor(Deployment row) {
            return requireNonNull(byDigest.get(row.layout().digest()));
        }

        /** How the name was divided last, even if it has been undeployed since. */
        private @Nullable Partitioning latest() {
            return (running.isEmpty() ? family : running)
                    .stream()
                            .map(Deployment::layout)
                            .max(Comparator.comparingLong(Layout::id))
                            .map(Layout::partitioning)
                            .orElse(null);
        }

        private @Nullable Partitioning wanted() {
            Partitioning latest = latest();
            Deploy.Partitions asked = request.partitions();
            boolean independent = asked != null && asked.independent();
            int index = PartitionNames.indexOf(request.name());
            if (index != PartitionNames.NONE) {
                if (running.isEmpty() || latest == null || index >= latest.count()) {
                    throw new ClusterException(
                            ClusterException.Kind.NOT_FOUND,
                            "there is no partition " + request.name() + "; deploy " + whole + " with --partitions");
                }
                return divide(latest.count(), latest.key(), independent).inEpochOf(latest);
            }
            if (asked == null) {
                return null;
            }
            Partitioning divided = divide(requireNonNull(asked.count()), asked.key(), independent);
            return latest != null && divided.dividesLike(latest) ? divided.inEpochOf(latest) : divided;
        }

        private Partitioning divide(int count, @Nullable String key, boolean independent) {
            var separability = new Separability(request.connector(), key);
            List<String> objections = independent ? List.of() : newObjections(separability, count);
            if (!objections.isEmpty()) {
                throw Refusals.of(
                        whole + " would mean something else in partitions",
                        objections,
                        "accept that with --independent");
            }
            return separability.partitioning(count, 0);
        }

        /** A part that already runs in these partitions was accepted once, if only by an earlier release. */
        private List<String> newObjections(Separability separability, int count) {
            List<String> objections = separability.objections();
            return objections.isEmpty()
                    ? objections
                    : running.stream()
                            .map(Deployment::layout)
                            .filter(layout ->
                                    separability.partitioning(count, 0).dividesLike(layout.partitioning()))
                            .max(Comparator.comparingLong(Layout::id))
                            .map(layout -> writer.definition(layout.id()))
                            .map(definition -> separability.objectionsBeyond(definition.connector()))
                            .orElse(objections);
        }

        Optional<Deploy.Reply> answer() {
            // A catalog that was recovered may have rows of several epochs.
            boolean alike = running.stream()
                    .map(row -> row.layout().partitioning())
                    .allMatch(own ->
                            wanted == null ? own == null : Partitioning.epochOf(own) == wanted.epoch() && own != null);
            if (!alike && whole.equals(request.name())) {
                return repartition();
            }
            List<String> missing = targets.stream()
                    .filter(name -> writer.committed().deployed(name) == null)
                    .toList();
            List<Deployment> outdated = present().stream()
                    .filter(row -> !deployer.isSame(row.layout(), meantFor(row).digest()))
                    .toList();
            if (missing.isEmpty() && outdated.isEmpty()) {
                if (attempt.isQuestion()) {
                    deployer.reaffirm(whole, present());
                }
                Optional<List<String>> made = attempt.earlierWork();
                return Optional.of(reply(made.isPresent(), true, made.orElse(List.of())));
            }
            if (!missing.isEmpty()) {
                requireSettingsAlike();
            }
            if (!outdated.isEmpty() && !request.confirm()) {
                return Optional.of(shown(change(outdated)));
            }
            if (attempt.isQuestion()) {
                return Optional.empty();
            }
            List<Deploy.Reply> changes = outdated.isEmpty() ? List.of() : change(outdated);
            if (!missing.isEmpty()) {
                requireNothingStranded();
                add(missing);
            }
            return Optional.of(reply(true, true, difference(changes)));
        }

        private List<Deployment> present() {
            return targets.stream()
                    .flatMap(name -> Stream.ofNullable(writer.committed().deployed(name)))
                    .toList();
        }

        private List<Deploy.Reply> change(List<Deployment> outdated) {
            if (wanted == null) {
                return List.of(deployer.deploySettled(request, digest, attempt));
            }
            Map<String, Deployment> rows = Maps.uniqueIndex(outdated, Deployment::name);
            Partitions.Results<Deploy.Reply> results = partitions.each(List.copyOf(rows.keySet()), name -> {
                CheckedDeploy own = meantFor(requireNonNull(rows.get(name)));
                return deployer.deploy(own.request().forPartition(name, wanted), own.digest(), attempt);
            });
            return results.orRefuse(
                    request.confirm()
                            ? "all but " + results.refusals().size() + " of the " + targets.size()
                                    + " partitions have changed, and the same command changes the rest"
                            : "");
        }

        /**
         * What readers have left at an undeployed name is theirs again at its next deploy, unless that is divided otherwise. Before level
         * 4 nobody can say done in the rows of earlier divisions, so those are not judged again.
         */
        private void requireNothingStranded() {
            long epoch = Partitioning.epochOf(latest());
            boolean anyEpoch = writer.committed().level() >= Levels.FOURTH;
            if (redivides() && !anyEpoch) {
                family.stream()
                        .filter(row -> targets.contains(row.name()) && !row.keepsNothing())
                        .forEach(row -> Redivision.requirePutPorts(row, request.connector()));
            }
            List<Deployment> rows = family.stream()
                    .filter(row -> redivides() && row.isStopped() && !row.keepsNothing())
                    .filter(row -> anyEpoch || row.layout().epoch() == epoch)
                    .toList();
            partitions.calls().all(rows, row -> {
                Redivision.require(row, rollouts.glance(row.name(), row.layout()));
                return true;
            });
        }

        /** Whether the name was last divided otherwise, or never. */
        private boolean redivides() {
            return wanted == null ? latest() != null : wanted.epoch() == 0;
        }

        /** Refuses the call, before it has changed anything, if the install of any of those would be refused. */
        private JointStart rehearse(Recipe recipe, List<String> names) {
            JointStart start = rollouts.jointStart(names);
            Map<String, Placed> unsaved = place(new Edit(writer.committed()), recipe, names, start, false);
            start.require(whole, Maps.transformValues(unsaved, Placed::definition));
            return start;
        }

        private void add(List<String> missing) {
            Recipe recipe = recipe();
            deployer.whenSettled(missing, () -> {
                JointStart start = rehearse(recipe, missing);
                writer.update(edit -> {
                    install(edit, recipe, missing, start, Map.of());
                    attempt.noteWork(edit, List.of());
                });
                rollouts.finishAll(missing);
                return true;
            });
            LOG.info("Deployed {}{}", request.name(), wanted == null ? "" : " in " + wanted.inWords());
        }

        /** A partition that does not run has no settings of its own to keep. */
        private void requireSettingsAlike() {
            List<String> settings = byDigest.values().stream()
                    .map(own -> String.join(", ", own.request().fullSettings().chosen()))
                    .map(chosen -> chosen.isEmpty() ? "the defaults" : chosen)
                    .distinct()
                    .sorted()
                    .toList();
            if (settings.size() > 1) {
                throw Refusals.of(
                        "the partitions of " + whole + " differ in their settings",
                        settings,
                        "name those that the new ones are to have");
            }
        }

        private Optional<Deploy.Reply> repartition() {
            requireSettingsAlike();
            List<String> difference = repartitioningInWords();
            if (!request.confirm()) {
                return Optional.of(reply(running.getFirst().layout(), true, false, difference));
            }
            if (attempt.isQuestion()) {
                return Optional.empty();
            }
            requireNothingStranded();
            Recipe recipe = recipe();

            JointStart start = rehearse(recipe, targets);
            var plan = new JointStop.Plan() {
                @Override
                public void require(Deployment row, List<Found> stocks) {
                    Redivision.require(row, stocks);
                    // A take may have completed since the rehearsal.
                    Legacy.twinName(row.name())
                            .filter(targets::contains)
                            .ifPresent(heir -> Legacy.requireNoSecondCopy(
                                    heir, stocks, writer.committed().level()));
                }

                @Override
                public void decide(Edit edit, List<Deployment> closed) {
                    Map<String, Deployment> byName = Maps.uniqueIndex(closed, Deployment::name);
                    install(edit, recipe, targets, start, byName);
                    closed.stream().filter(row -> !targets.contains(row.name())).forEach(edit::put);
                    attempt.noteWork(edit, difference);
                }
            };
            List<String> names = Stream.concat(running.stream().map(Deployment::name), targets.stream())
                    .distinct()
                    .toList();
            deployer.whenSettled(names, () -> {
                // The balancer may have moved some since.
                rollouts.jointStop()
                        .stop(
                                running.stream()
                                        .map(row -> writer.committed().requireDeployed(row.name()))
                                        .toList(),
                                plan);
                rollouts.finishAll(names);
                return true;
            });
            LOG.info("Deployed {} in {}", whole, inWords(wanted));
            return Optional.of(reply(true, true, difference));
        }

        private List<String> repartitioningInWords() {
            List<String> lines = new ArrayList<>(List.of("- " + inWords(latest()), "+ " + inWords(wanted)));
            Layout before = running.getFirst().layout();
            Definition old = before.digest().equals(digest) ? null : writer.definition(before.id());
            if (old != null) {
                lines.addAll(Difference.between(
                        old,
                        new Definition(
                                request.connector(),
                                request.placement(),
                                old.plan().with(request.fullSettings()))));
            }
            lines.add(
                    "~ every client must resume, and all tokens start afresh. It is refused while any partition holds an item");
            return lines;
        }

        private Recipe recipe() {
            return deployer.recipe(
                    request.forPartition(targets.getFirst(), wanted), digest, Intent.Flagged.NONE, List.of());
        }

        /** A partition that is added to others answers only for its own name. */
        private void admit(Edit edit, List<String> names) {
            if (running.isEmpty() || redivides()) {
                ForgottenNames.admitFamily(edit, whole, request.reuse());
            } else {
                names.forEach(name -> ForgottenNames.admit(edit, name, request.reuse()));
            }
        }

        private Map<String, Placed> place(
                Edit edit, Recipe usual, List<String> names, JointStart start, boolean isNew) {
            PrimitiveIterator.OfLong ids = edit.layoutIds(names.size());
            admit(edit, names);
            Partitioning partitioning = wanted != null && isNew
                    ? wanted.inEpoch(edit.version(), family.stream().anyMatch(row -> !row.keepsNothing()))
                    : wanted;
            Settings settings = usual.settings().with(partitioning);
            Slots slots = usual.forPartition(names.getFirst(), settings).slots(edit, roster);
            Map<String, Placed> all = new LinkedHashMap<>();
            for (String name : names) {
                Placed placed = slots.preferring(
                        start.legacyOf(name).heavyShards(),
                        () -> usual.forPartition(name, settings).place(edit, ids.nextLong(), slots, null));
                slots.avoid(placed.layout());
                all.put(name, placed);
            }
            return all;
        }

        /** @param closed by name, the rows of those that have just been stopped to make way */
        private void install(
                Edit edit, Recipe usual, List<String> names, JointStart start, Map<String, Deployment> closed) {
            boolean isNew = !closed.isEmpty() || redivides();
            for (Map.Entry<String, Placed> placed :
                    place(edit, usual, names, start, isNew).entrySet()) {
                String name = placed.getKey();
                Layout layout = placed.getValue().layout();
                Deployment before = closed.get(name);
                if (before != null) {
                    edit.put(before.in(new Undeploying.Yielding(before.layout(), layout)));
                } else {
                    Deployment stopped = edit.base().deployments().get(name);
                    Layout earlier = stopped == null ? null : stopped.layout();
                    boolean repartitioned = earlier != null && (isNew || earlier.epoch() != layout.epoch());
                    edit.put(new Deployment(name, new Deploying.Installing(layout, earlier, repartitioned)));
                }
            }
        }

        private Deploy.Reply shown(List<Deploy.Reply> changes) {
            Deploy.Reply first = changes.getFirst();
            return new Deploy.Reply(
                    request.name(),
                    true,
                    false,
                    difference(changes),
                    first.ports(),
                    first.channels(),
                    first.regions(),
                    first.fragments(),
                    first.ifVersion(),
                    request.partitions() == null ? null : request.partitions().count());
        }

        private Deploy.Reply reply(boolean changed, boolean applied, List<String> difference) {
            return reply(deployer.deployedLayout(targets.getFirst()), changed, applied, difference);
        }

        private Deploy.Reply reply(Layout layout, boolean changed, boolean applied, List<String> difference) {
            return deployer.reply(request, layout, changed, applied, difference);
        }
    }

    private static String inWords(@Nullable Partitioning partitioning) {
        return partitioning == null ? "no partitions" : partitioning.inWords();
    }

    /** What holds for all partitions comes once, and then what would refuse one of them. */
    private static List<String> difference(List<Deploy.Reply> changes) {
        if (changes.isEmpty()) {
            return List.of();
        }
        List<String> common = changes.getFirst().difference().stream()
                .filter(line ->
                        changes.stream().allMatch(change -> change.difference().contains(line)))
                .toList();
        List<String> own = changes.stream()
                .flatMap(change -> change.difference().stream()
                        .filter(line -> !common.contains(line))
                        .map(line -> line + ", in " + change.name()))
                .sorted(Comparator.comparing(line -> !line.startsWith("!")))
                .toList();
        return Streams.concat(
                        common.stream(),
                        own.stream().limit(MOST_LINES),
                        own.size() > MOST_LINES
                                ? Stream.of("and " + (own.size() - MOST_LINES) + " more lines")
                                : Stream.<String>empty())
                .toList();
    }
}
