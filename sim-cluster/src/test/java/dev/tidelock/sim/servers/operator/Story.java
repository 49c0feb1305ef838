package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static dev.tidelock.sim.servers.world.World.require;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.sim.servers.judge.Division;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.judge.Leftovers;
import dev.tidelock.sim.servers.judge.NameModel;
import dev.tidelock.sim.servers.judge.NameModel.Meaning;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One run. A cluster is founded, and goes through a storm of commands, clients and faults, which may end in a disaster. It heals, may
 * face an {@link Ordeal}, is audited and is emptied. A backup from the storm may then be restored, under faults again.
 */
public final class Story {
    private static final long SWEEP_PATIENCE_NANOS = 90_000 * MILLISECOND;
    private static final int RESTORE_TRIES = 20;
    private static final Pattern SITE_ADVICE = Pattern.compile("--site (\\w+)=(\\w+)");

    private final World world;
    private final List<BooleanSupplier> verdicts = new ArrayList<>();

    private Story(World world) {
        this.world = world;
    }

    /** Does once what needs real threads. */
    public static void prepare() {
        Shape.prepare();
        Topic.prepare();
        PostOffice.prepare();
        Harbour.prepare();
        Crowd.prepare();
        OrderBook.prepare();
    }

    public static BooleanSupplier play(World world) {
        var story = new Story(world);
        story.unfold();
        return story::judge;
    }

    private void unfold() {
        world.trace(world.mix.toString());
        var stage = new Stage(world);
        var _ = new Healing(stage).run();
        Disaster disaster =
                world.mix.faulty && world.chance(0.35) ? Kind.draw(world, Kind.menu(world, Disaster.values())) : null;
        if (disaster == null && world.mix.hasTopic) {
            stage.residents.add(new Topic(stage));
        }
        if (disaster == null && world.mix.hasCrowd) {
            stage.residents.add(new Crowd(stage));
        }
        if (disaster == null && world.mix.hasMailbox) {
            stage.residents.add(new PostOffice(stage));
        }
        if (disaster == null && world.mix.hasHistory) {
            stage.residents.add(new Archive(stage));
        }
        if (disaster == null && world.mix.hasPools) {
            stage.residents.add(new Harbour(stage));
        }
        if (disaster == null && world.mix.hasOrderBook) {
            stage.residents.add(new OrderBook(stage));
        }
        stage.residents.forEach(Resident::begin);
        storm(stage, disaster);
        var _ = new Healing(stage).run();
        if (disaster != null && world.chance(0.3)) {
            world.note("disaster strikes again", disaster);
            for (Tenant tenant : stage.tenants) {
                tenant.damaged = true;
                tenant.clients.forEach(Client::abandon);
            }
            for (Family family : stage.families) {
                family.damaged = true;
                family.clients.forEach(RoutingClient::abandon);
            }
            storm(stage, disaster);
            var _ = new Healing(stage).run();
        }
        if (disaster == null && world.mix.faulty) {
            ordeal(stage);
        }
        if (disaster == null && world.mix.faulty && world.mix.bulky) {
            new Rebuild(stage).run();
            var _ = new Healing(stage).run();
        }
        stage.tenants.forEach(tenant -> audit(stage, tenant));
        stage.residents.forEach(resident -> verdicts.add(resident.audit()));
        stage.families.forEach(family -> verdicts.addAll(new FamilyAudit(stage, family).afterStorm()));
        if (disaster == null && world.mix.bulky) {
            stage.backups.clear();
            new Audit(stage, stage.anyTenant()).fillBacklog();
        }
        if (disaster == null && (world.mix.bulky || world.chance(0.15))) {
            stage.backups.add(SavedBackup.take(stage)
                    .orElseThrow(() -> new AssertionError("a backup fails in a healthy cluster")));
        }
        List<Ledger> ledgers = new ArrayList<>(
                stage.tenants.stream().map(tenant -> tenant.ledger).toList());
        stage.families.forEach(family -> ledgers.addAll(family.ledgers()));
        if (stage.disaster == null || stage.disaster.sparesCatalog()) {
            stage.tenants.stream()
                    .filter(tenant -> !tenant.damaged)
                    .forEach(tenant -> verdicts.add(() -> {
                        tenant.model.check();
                        return true;
                    }));
        }
        empty(stage);
        requireRevoked(stage);
        if (stage.disaster == null && !stage.backups.isEmpty()) {
            restore(stage, world.pick(stage.backups));
            stage.tenants.forEach(tenant -> ledgers.add(tenant.ledger));
            stage.families.forEach(family -> ledgers.addAll(family.ledgers()));
            empty(stage);
            requireRevoked(stage);
        }
        Ledger.checkSteps(ledgers.stream());
        stage.cluster.machines().forEach(Machine::checkForBugs);
    }

    /** After the run, since {@code verify} has threads of its own. Returns whether it could decide all. */
    private boolean judge() {
        return verdicts.stream()
                .filter(verdict -> !verdict.getAsBoolean())
                .toList()
                .isEmpty();
    }

    private void storm(Stage stage, @Nullable Disaster disaster) {
        world.stormy = true;
        stage.mayLoseDisk = disaster == null;
        for (Tenant tenant : stage.tenants) {
            stage.inBackground(() -> tenant.deploy(world.pick(tenant.shapes), false));
            tenant.startClients();
        }
        List<Command> commands = Kind.menu(world, Command.values());
        for (int count = 0; count < world.mix.operators; count++) {
            whileStormy(stage, world.mix.commandEveryMillis, () -> {
                if (world.chance(world.mix.aimedFaults)) {
                    Fault.KILL_CATALOG_LEADER_AFTER_A_WRITE.strike(stage);
                }
                Kind.draw(world, commands).run(stage);
            });
        }
        stage.families.forEach(family -> startOn(stage, family));
        for (Resident resident : stage.residents) {
            resident.startClients();
            whileStormy(stage, 2 * world.mix.commandEveryMillis, resident::operate);
        }
        startFaults(stage);
        long stormNanos = world.mix.stormMillis * MILLISECOND;
        long earlyNanos = world.random.nextLong(stormNanos);
        world.sleep(earlyNanos);
        Runnable strike = disaster == null ? () -> {} : disaster.prepare(stage);
        world.sleep(stormNanos - earlyNanos);
        world.stormy = false;
        stage.disaster = disaster;
        strike.run();
        stage.tenants.forEach(tenant -> tenant.clients.forEach(Client::stop));
        stage.families.forEach(family -> family.clients.forEach(RoutingClient::stop));
    }

    private void startOn(Stage stage, Family family) {
        stage.inBackground(() -> family.deploy(family.lastAsked, world.pick(family.shapes), true));
        family.startClients();
        List<PartitionCommand> commands = Kind.menu(world, PartitionCommand.values());
        for (int count = 0; count < Math.min(2, world.mix.operators); count++) {
            whileStormy(stage, world.mix.commandEveryMillis, () -> {
                if (world.chance(world.mix.aimedFaults)) {
                    Fault.KILL_CATALOG_LEADER_AFTER_A_WRITE.strike(stage);
                }
                Kind.draw(world, commands).run(stage, family);
            });
        }
    }

    private void ordeal(Stage stage) {
        List<Ordeal> promised = Ordeal.promisedTo(stage, new Healing(stage).run());
        if (promised.size() > 1 || (!promised.isEmpty() && world.chance(0.4))) {
            stage.tenants.forEach(Tenant::startClients);
            Kind.draw(world, promised).undergo(stage);
            stage.tenants.forEach(tenant -> tenant.clients.forEach(Client::stop));
            var _ = new Healing(stage).run();
        }
    }

    private void startFaults(Stage stage) {
        if (world.mix.faulty) {
            List<Fault> faults = Kind.menu(world, Fault.values());
            whileStormy(
                    stage,
                    world.mix.faultEveryMillis,
                    () -> Kind.draw(world, faults).strike(stage));
        }
    }

    private void whileStormy(Stage stage, long restMillis, Runnable action) {
        stage.inBackground(() -> {
            for (world.rest(restMillis); world.stormy; world.rest(restMillis)) {
                action.run();
            }
        });
    }

    private void audit(Stage stage, Tenant tenant) {
        var audit = new Audit(stage, tenant);
        boolean sound = !tenant.damaged && (stage.disaster == null || stage.disaster.sparesCatalog());
        if (!sound) {
            tenant.clients.forEach(Client::abandon);
            world.sleep(5_000 * MILLISECOND);
        } else {
            var _ = audit.shape();
        }
        audit.deployIfStopped();
        if (sound) {
            audit.endClients();
        }
        var _ = audit.emptyQueue();
        audit.crossWire();
        List<Long> letters = audit.letters();
        if (sound) {
            Set<Long> dropped = tenant.ledger.balance(letters);
            Ledger closed = tenant.ledger.copy();
            verdicts.add(() -> closed.verify(Shape.JUDGED, dropped));
            audit.deployFreely();
            audit.raceToForget();
        } else {
            // The definition may be lost, and then nothing shows where its items would go.
            var answer = tenant.deploy(Shape.FREE, true);
            require(
                    answer.reply().isPresent() || answer.toString().contains("--drop"),
                    "deploy fails after a recovery: " + answer);
        }
    }

    private void requireRevoked(Stage stage) {
        for (Machine machine : stage.disaster == null ? stage.cluster.machines() : List.<Machine>of()) {
            Member member = machine.member();
            require(
                    member == null
                            || machine.program().look(member::revokedTokens).containsAll(stage.revoked.keySet()),
                    "a server admits a revoked token: " + machine);
        }
    }

    /** Undeploys and forgets everything, after which the servers must hold nothing. */
    private void empty(Stage stage) {
        stage.residents.forEach(Resident::undeploy);
        stage.tenants.forEach(tenant -> {
            var answer = tenant.undeploy(true, true);
            require(
                    answer.reply().isPresent() || answer.isNotFound(),
                    "undeploy fails in a healthy cluster: " + answer);
        });
        stage.families.forEach(
                family -> family.undeploy(Division.WHOLE, true, true).require("undeploy"));
        Status.Reply status = new Healing(stage).run();
        require(status.connectors().isEmpty(), "an undeployed connector is listed: " + status.connectors());
        if (stage.disaster != null) {
            // A part that a shard should not have had is kept, since it may be the last of its kind.
            return;
        }
        List<Integer> shards =
                status.shards().stream().map(Status.ShardStatus::id).toList();
        long beganNanos = world.clock.nanos();
        for (List<String> left = Leftovers.in(stage.cluster, shards);
                !left.isEmpty();
                left = Leftovers.in(stage.cluster, shards)) {
            world.sleep(500 * MILLISECOND);
            require(world.clock.nanos() - beganNanos < SWEEP_PATIENCE_NANOS, "a part or a chunk is orphaned: " + left);
        }
    }

    private void restore(Stage stage, SavedBackup backup) {
        List<Tenant> originals = List.copyOf(stage.tenants);
        stage.tenants.replaceAll(tenant -> new Tenant(stage, tenant.name));
        List<Family> divided = List.copyOf(stage.families);
        stage.families.replaceAll(family -> new Family(stage, family.hasKeyedBuffers));
        boolean fresh = world.chance(0.6);
        if (fresh) {
            world.note("restore goes to a new cluster", "");
            stage.cluster.replaceAll();
            stage.revoked.values().removeIf(call -> !call.precedes(backup.cut));
            var _ = new Healing(stage).run();
            fresh = world.chance(0.6);
            if (!fresh) {
                tryOut(stage, backup);
            }
        }
        world.stormy = true;
        stage.mayLoseDisk = false;
        startFaults(stage);
        if (world.chance(0.3)) {
            stage.inBackground(() -> {
                world.rest(500);
                stage.desk.ask("restore --abandon", admin -> admin.backups().abandon(new Restore.Abandon()));
            });
        }
        world.clock.after(world.random.nextLong(4_000 * MILLISECOND), () -> world.stormy = false);
        restoreUntilDone(stage, backup);
        var _ = new Healing(stage).run();
        for (int i = 0; i < originals.size(); i++) {
            auditRestored(stage, stage.tenants.get(i), originals.get(i), backup, fresh);
        }
        stage.residents.forEach(resident -> resident.auditRestored(backup.cut));
        divided.forEach(original -> new FamilyAudit(stage, stage.families.getFirst()).afterRestore(original, backup));
    }

    /** An operator tries a new cluster before the restore. Its versions count as those of the old one did, so ids may coincide. */
    private void tryOut(Stage stage, SavedBackup backup) {
        for (Tenant tenant : stage.tenants.reversed()) {
            new Audit(stage, tenant).deployFreely();
            tenant.undeploy(true, world.chance(0.5) || !backup.connectors().contains(tenant.name))
                    .require("undeploy");
        }
    }

    /** As the command says after an interruption: unless {@code status} lists the connectors, run it again. */
    private void restoreUntilDone(Stage stage, SavedBackup backup) {
        Map<String, String> sites = new TreeMap<>();
        for (int tries = 1; ; tries++) {
            try {
                world.note("restore ends", backup.restore(sites));
                return;
            } catch (ClusterException e) {
                world.note("restore is interrupted", e);
                Matcher advice = SITE_ADVICE.matcher(String.valueOf(e.getMessage()));
                if (advice.find()) {
                    sites.put(advice.group(1), advice.group(2));
                }
                world.rest(2000);
                if (stage.status()
                        .reply()
                        .filter(status -> !status.connectors().isEmpty())
                        .isPresent()) {
                    return;
                }
                require(tries < RESTORE_TRIES, "a restore never works: " + e.getMessage());
            }
        }
    }

    /** In a {@code fresh} cluster, nothing was deployed before the restore. */
    private void auditRestored(Stage stage, Tenant restored, Tenant original, SavedBackup backup, boolean fresh) {
        var audit = new Audit(stage, restored);
        int shape = audit.shape();
        boolean forgotten = fresh
                && shape == NameModel.NOT_DEPLOYED
                && restored.deploy(Shape.FREE, false).isRefused();
        // A change that was under way at the cut may end otherwise than it did.
        if (original.changes.stream().noneMatch(backup.cut::overlaps)) {
            original.sees(backup.cut, shape);
            if (fresh && shape == NameModel.NOT_DEPLOYED) {
                original.model.add(
                        "restored as forgotten: " + forgotten,
                        backup.cut,
                        Meaning.onlyIf(state -> state.forgotten() == forgotten));
            }
        }
        audit.deployIfStopped();
        original.ledger.checkRestored(backup.cut, audit.emptyQueue());
        audit.crossWire();
        var _ = audit.shape();
        audit.deployFreely();
    }
}
