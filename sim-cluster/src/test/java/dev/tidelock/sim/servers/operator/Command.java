package dev.tidelock.sim.servers.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tidelock.cluster.api.Balance;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.CopyCount;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.api.Trend;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.Release;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.List;

/** What an operator may do in a storm. To add a kind, add a constant with its weight, and say here what it does. */
enum Command implements Kind {
    DEPLOY(12),
    PREVIEW(2),
    UNDEPLOY(2),
    FORCE(3),
    FORGET(1),
    PURGE(4),
    MOVE(6),
    RETRY_LETTERS(3),
    DROP_LETTERS(3),
    SET_ASIDE(3),
    DESCRIBE(4),
    QUESTION(3),
    BACKUP(3),
    ABANDON_RESTORE(1),
    BALANCE(1),
    COPIES(3),
    DRAIN(2),
    DEMOTE(1),
    ADD_SERVER(1),
    REMOVE_SERVER(1),
    UPGRADE(3),
    REVOKE(1),
    ASK_TO_RECOVER(1);

    private static final int MOST_SERVERS = 6;

    private final int weight;

    Command(int weight) {
        this.weight = weight;
    }

    @Override
    public int weight() {
        return weight;
    }

    void run(Stage stage) {
        World world = stage.world;
        Desk desk = stage.desk;
        Tenant tenant = stage.anyTenant();
        String server = stage.anyServer();
        boolean coin = world.chance(0.5);
        switch (this) {
            case DEPLOY -> tenant.deploy(world.pick(tenant.shapes), world.chance(0.8));
            case PREVIEW -> tenant.preview(world.pick(tenant.shapes));
            case UNDEPLOY -> tenant.undeploy(false, false);
            case FORCE -> tenant.undeploy(true, false);
            case FORGET -> tenant.forget(coin);
            case PURGE -> tenant.purge();
            case MOVE -> tenant.move(world.chance(0.9) ? server : null);
            case RETRY_LETTERS -> tenant.releaseLetters(true);
            case DROP_LETTERS -> tenant.releaseLetters(false);
            case SET_ASIDE -> tenant.setAside();
            case DESCRIBE -> tenant.describe();
            case QUESTION -> question(stage, tenant.name);
            case BACKUP -> SavedBackup.take(stage).ifPresent(stage.backups::add);
            case ABANDON_RESTORE ->
                desk.ask("restore --abandon", admin -> admin.backups().abandon(new Restore.Abandon()))
                        .reply()
                        .ifPresent(
                                reply -> World.require(!reply.abandoned(), "a restore that never began is abandoned"));
            case BALANCE -> desk.ask("balancer " + coin, admin -> admin.balance(new Balance(coin)));
            case COPIES -> {
                stage.noteUpheaval();
                var request = new CopyCount(world.chance(0.6) ? 5 : 3);
                desk.ask(request.toString(), admin -> admin.copies(request))
                        .reply()
                        .filter(reply -> reply.converting() > 0)
                        .ifPresent(reply -> world.note("conversion to " + reply.copies() + " begins", reply));
            }
            case DRAIN -> {
                stage.noteUpheaval();
                var request = new Membership.Drain(server, world.chance(0.3));
                stage.inBackground(() -> desk.ask(request.toString(), admin -> admin.drain(request)));
            }
            case DEMOTE -> {
                stage.noteUpheaval();
                var request = new Membership.Demote(server, world.chance(0.3));
                stage.inBackground(() -> desk.ask(request.toString(), admin -> admin.demote(request)));
            }
            case ADD_SERVER -> {
                if (stage.cluster.machines().size() < MOST_SERVERS) {
                    stage.cluster.add();
                }
            }
            case REMOVE_SERVER -> {
                stage.noteUpheaval();
                stage.inBackground(() -> remove(stage, server));
            }
            case UPGRADE -> upgrade(stage);
            case REVOKE -> revoke(stage);
            case ASK_TO_RECOVER -> {
                desk.ask(
                                "recover unconfirmed",
                                admin -> admin.recover(new Membership.Recover(null, null, true, false, null)))
                        .reply()
                        .ifPresent(reply -> World.require(reply.shards().isEmpty(), "`recover` acts unconfirmed"));
                World.require(
                        desk.ask("adopt unconfirmed", admin -> admin.adopt(new Membership.Adopt(false)))
                                .reply()
                                .isEmpty(),
                        "`adopt` acts unconfirmed");
            }
        }
    }

    @CanIgnoreReturnValue
    static Answer<?> remove(Stage stage, String server) {
        Answer<?> answer = stage.desk.ask("remove " + server, admin -> admin.remove(new Membership.Remove(server)));
        if (answer.reply().isPresent()) {
            stage.cluster.named(server).ifPresent(stage.cluster::retire);
        }
        return answer;
    }

    private static void revoke(Stage stage) {
        var request = new Revoke(Chance.uuid());
        Answer<Revoke.Reply> answer = stage.desk.ask(request.toString(), admin -> admin.revoke(request));
        World.require(!answer.isRefused() || stage.world.mix.beginsAtEarlierLevel, "`revoke` is refused: " + answer);
        answer.reply().ifPresent(_ -> stage.revoked.put(request.jti(), answer.span()));
    }

    /** Whatever the answer is, the server must meet no bug. */
    static void question(Stage stage, String name) {
        Desk desk = stage.desk;
        String port = name + "/" + stage.world.pick(List.of("in", "out", "p", "never"));
        switch (stage.world.random.nextInt(5)) {
            case 0 -> stage.status();
            case 1 -> {
                desk.ask("top", admin -> admin.top(new Top()));
                desk.ask("trend " + name, admin -> admin.trend(new Trend(name)));
            }
            case 2 -> desk.ask("why " + port, admin -> admin.why(new Why(port)));
            case 3 -> {
                desk.ask("inspect " + name, admin -> admin.inspect(new Inspect(name, 0, false)));
                desk.ask("collect " + port, admin -> admin.collect(new Collect(port, "nobody", null, true)));
            }
            default ->
                desk.ask("trace " + name, admin -> {
                    Runnable end = admin.trace(new Trace(name), _ -> {});
                    Waiting.sleep(Duration.ofMillis(300));
                    end.run();
                    return true;
                });
        }
    }

    /** Restarts the servers on the later release, without waiting for each, and then tries to finish. */
    private static void upgrade(Stage stage) {
        Cluster cluster = stage.cluster;
        cluster.newestLevel = Release.newestLevel();
        for (Machine machine : cluster.machines()) {
            if (machine.newestLevel < cluster.newestLevel && stage.world.stormy) {
                stage.noteUpheaval();
                machine.newestLevel = cluster.newestLevel;
                machine.stop();
                machine.start();
                stage.world.rest(1000);
            }
        }
        stage.desk
                .ask("upgrade --finish", admin -> admin.upgrade(new Upgrade(true)))
                .reply()
                .filter(reply -> stage.world.mix.beginsAtEarlierLevel && reply.level() == cluster.newestLevel)
                .ifPresent(reply -> {
                    stage.world.note("level is raised", reply);
                    stage.raisedNanos = Math.min(stage.raisedNanos, stage.world.clock.nanos());
                });
    }
}
