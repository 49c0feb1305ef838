package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static dev.tidelock.sim.servers.world.World.require;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.net.Levels;
import dev.tidelock.sim.servers.judge.Division;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.judge.Partitioned;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** As {@link Audit}, for the connector that has partitions. */
final class FamilyAudit {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int TRIES = 200;

    private final Stage stage;
    private final World world;
    private final Family family;

    FamilyAudit(Stage stage, Family family) {
        this.stage = stage;
        this.family = family;
        world = stage.world;
    }

    /** Returns what is left to judge after the run. */
    List<BooleanSupplier> afterStorm() {
        if (family.damaged || (stage.disaster != null && !stage.disaster.sparesCatalog())) {
            family.clients.forEach(RoutingClient::abandon);
            world.sleep(5_000 * MILLISECOND);
            family.undeploy(Division.WHOLE, true, false);
            divideWithoutReaders();
            return List.of();
        }
        Partitioned found = family.look();
        family.clients.forEach(client -> client.finish(PATIENCE));
        Division division = finishDeploy(found);
        var _ = empty(division);
        family.keyed.balance();
        List<Dead.Letter> letters = family.letters().orElseThrow(() -> new AssertionError("`dead list` fails"));
        List<BooleanSupplier> verdicts = new ArrayList<>();
        long missing = 0;
        for (int index : Division.allIndexes()) {
            Ledger ledger = family.ledger(index);
            List<Long> own = letters.stream()
                    .filter(letter -> Objects.requireNonNullElse(letter.partition(), Division.WHOLE) == index)
                    .map(letter -> Client.itemIn(letter.value()))
                    .toList();
            Set<Long> dropped = ledger.balance(own);
            missing += dropped.size() + ledger.count(Ledger.BAD) - own.size();
            Ledger closed = ledger.copy();
            verdicts.add(() -> closed.verify(Shape.JUDGED, dropped));
        }
        Ledger.requireCounted(missing, family.drops, Family.NAME + " lacks " + missing + " items");
        family.dropLetters();
        family.clients.forEach(RoutingClient::sayDone);
        divideAnew(allowed(family.anyDivision()));
        raceToDivide();
        verdicts.add(() -> {
            family.check();
            return true;
        });
        return verdicts;
    }

    void afterRestore(Family original, SavedBackup backup) {
        family.firstDivisionNanos = original.firstDivisionNanos;
        Partitioned found = family.look();
        // A change that was under way at the cut may end otherwise than it did.
        if (original.changes.stream().noneMatch(backup.cut::overlaps)) {
            original.sees(backup.cut, found);
        }
        ListMultimap<Integer, Long> items = empty(finishDeploy(found));
        Division.allIndexes().forEach(index -> original.ledger(index).checkRestored(backup.cut, items.get(index)));
        original.keyed.checkRestored(backup.cut, family.keyed);
        family.dropLetters();
        // The backup has takes of the original's readers, which are gone. An undeploy keeps them for a later deploy.
        family.undeploy(Division.WHOLE, false, false).require("undeploy");
        divideWithoutReaders();
    }

    private void divideWithoutReaders() {
        Division division = allowed(family.anyDivision());
        deploy(division, true);
        divideAnew(division);
    }

    /** It must work once the takes that it names have been collected. Only what the earlier level cannot hand on is given up. */
    private void deploy(Division division, boolean readersAreGone) {
        var answer = family.deploy(division, Shape.FREE, true);
        boolean mayCollect = stage.status().require("status").level() >= Levels.FOURTH;
        if (mayCollect) {
            stage.raisedNanos = Math.min(stage.raisedNanos, world.clock.nanos());
        }
        while (readersAreGone && mayCollect && !Family.debtsIn(answer).isEmpty()) {
            world.note("takes of lost readers keep a partition", answer);
            Family.debtsIn(answer).forEach(this::collect);
            answer = family.deploy(division, Shape.FREE, true);
        }
        if (answer.isRefused()
                && (family.isOwedToEarlierLevel(answer)
                        || (readersAreGone
                                && !mayCollect
                                && !Family.debtsIn(answer).isEmpty()))) {
            family.undeploy(Division.WHOLE, true, true).require("undeploy");
            answer = family.deploy(division, Shape.FREE, true);
        }
        answer.require("deploy");
    }

    private void collect(Family.Debt debt) {
        long takes = 0;
        Collect.Place after = null;
        do {
            var request = new Collect(debt.port(), debt.client(), after, true);
            Collect.Reply page = stage.desk
                    .ask(request.toString(), admin -> admin.collect(request))
                    .require("collect");
            takes += page.takes().size();
            after = page.last();
        } while (after != null);
        require(takes >= debt.takes(), "a deploy is refused for " + debt + ", but `collect` finds " + takes);
    }

    /** Whatever a storm has left half done, the same command finishes. */
    private Division finishDeploy(Partitioned found) {
        Division division = found.runs() ? found.division() : allowed(family.lastAsked);
        deploy(division, !found.runs());
        Status.Reply status = stage.status().require("status");
        require(
                status.connectors().stream()
                        .filter(connector -> Family.includes(connector.name()))
                        .flatMap(connector -> connector.problems().stream())
                        .noneMatch(problem -> problem.contains("partitions")),
                "a deploy leaves its partitions uneven: " + status.connectors());
        return division;
    }

    private Division allowed(Division wanted) {
        return stage.status().require("status").level() < Levels.TYPED ? Division.NONE : wanted;
    }

    /** By partition, the items that were there. It returns once every bad item has become a letter too. */
    private ListMultimap<Integer, Long> empty(Division division) {
        ListMultimap<Integer, Long> items = ArrayListMultimap.create();
        var reader = new RoutingClient(stage, family);
        for (int tries = 0; tries < TRIES; tries++, world.sleep(100 * MILLISECOND)) {
            for (int index : division.indexes()) {
                Stream.generate(() -> reader.take(index, Ledger.OUT, Duration.ofMillis(100)))
                        .takeWhile(Optional::isPresent)
                        .forEach(item -> items.put(index, Client.itemIn(item.orElseThrow())));
                if (family.hasKeyedBuffers) {
                    new KeyedServices(stage, family).drain(reader, index);
                }
            }
            reader.requireNoComplaint();
            Status.Reply status = stage.desk
                    .ask("status", admin -> admin.status(new Status(Family.NAME)))
                    .require("status");
            if (status.connectors().stream()
                    .flatMap(connector -> connector.buffers().stream())
                    .allMatch(buffer -> Layout.BufferPlace.isForDeadLetters(buffer.name())
                            || Long.valueOf(0).equals(buffer.fill()))) {
                return items;
            }
        }
        throw new AssertionError("a partition never gives its items: " + Family.NAME);
    }

    /** A put that comes while the connector is divided anew refuses that, or fires in the new partitions. */
    private void raceToDivide() {
        Division division = allowed(family.anyDivision());
        var writer = new RoutingClient(stage, family);
        var put = new CompletableFuture<Optional<Long>>();
        long delayNanos = world.random.nextLong(3 * world.mix.commitNanos());
        world.outside.start("last", () -> {
            world.sleep(delayNanos);
            put.complete(writer.put(Ledger.IN, TIMEOUT));
        });
        boolean refused = family.deploy(division, Shape.FREE, true).isRefused();
        world.note(refused ? "put wins against a new division" : "new division wins against a put", division);
        List<Long> items = put.join().stream().toList();
        writer.requireNoComplaint();
        require(List.copyOf(empty(family.look().division()).values()).equals(items), "a new division loses " + items);
    }

    /** An empty connector must take any division, and then pass an item. */
    private void divideAnew(Division division) {
        deploy(division, false);
        var writer = new RoutingClient(stage, family);
        long item =
                writer.putWithKey(Ledger.IN, TIMEOUT).orElseThrow(() -> new AssertionError("a put finds no partition"));
        writer.requireNoComplaint();
        require(
                List.copyOf(empty(division).values()).equals(List.of(item)),
                "the partitions give other items than " + item);
    }
}
