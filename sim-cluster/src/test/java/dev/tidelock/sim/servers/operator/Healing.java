package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import com.google.common.base.Splitter;
import dev.tidelock.cluster.api.CopyCount;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.sim.servers.judge.Division;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An operator who starts what is down, and then does only what {@code status} says, until it shows nothing wrong. */
final class Healing {
    private static final long PATIENCE_NANOS = 150_000 * MILLISECOND;

    /** Advice is followed once it has stood for so long, since it is also given for servers that are about to answer. */
    private static final long STEADY_NANOS = 8_000 * MILLISECOND;

    private static final Pattern NAMED_RECOVERY = Pattern.compile("`recover --shard (\\d+) --from");

    private static final Pattern MISSING_SERVERS = Pattern.compile("Start (.+) with the same seeds");
    private static final Pattern AWAITED_SERVER = Pattern.compile("waits for (\\w+) to say how far the log goes");
    static final Membership.Recover RECOVER_ALL = new Membership.Recover(null, null, true, true, null);

    private final Stage stage;
    private final World world;

    /** A `recover` has ended with no answer, so only its repeat can tell what was lost. */
    private boolean owesRepeat;

    Healing(Stage stage) {
        this.stage = stage;
        world = stage.world;
    }

    Status.Reply run() {
        long beganNanos = world.clock.nanos();
        long actedNanos = beganNanos;
        while (true) {
            stage.cluster.machines().forEach(Machine::start);
            Answer<Status.Reply> answer = stage.status();
            List<String> troubles = answer.reply().map(this::troubles).orElse(List.of(answer.toString()));
            if (troubles.isEmpty()) {
                return answer.require("status");
            }
            world.trace("troubles: " + troubles);
            World.require(
                    world.clock.nanos() - beganNanos < PATIENCE_NANOS, "the cluster does not settle: " + troubles);
            if (answer.reply()
                            .filter(status -> status.catalog().leader() != null)
                            .isPresent()
                    && stage.busy == 0) {
                putServersInOrder(answer.reply().get());
            }
            if (stage.disaster != null && world.clock.nanos() - actedNanos > STEADY_NANOS) {
                followAdvice(
                        String.join("\n", troubles),
                        answer.reply().map(Status.Reply::setAside).orElse(List.of()));
                actedNanos = world.clock.nanos();
            } else if (awaitsRemovedServer(troubles) && world.clock.nanos() - actedNanos > STEADY_NANOS) {
                // No connector counts as damaged, so nothing may be lost.
                world.note("shard waits for a removed server", troubles);
                stage.desk.ask("recover", admin -> admin.recover(RECOVER_ALL));
                actedNanos = world.clock.nanos();
            }
            world.sleep(Math.clamp((world.clock.nanos() - beganNanos) / 4, 200 * MILLISECOND, 2000 * MILLISECOND));
        }
    }

    private List<String> troubles(Status.Reply status) {
        List<String> troubles = new ArrayList<>();
        Stream.concat(Stream.of(status.catalog()), status.shards().stream())
                .filter(shard -> shard.waitingFor() != null || shard.leader() == null)
                .forEach(shard -> troubles.add("shard " + shard.id() + " waits for " + shard.waitingFor()));
        status.servers().stream()
                .filter(server -> !server.up() || !List.of("active", "slow").contains(server.state()))
                .forEach(server -> troubles.add("server " + server.id() + " is "
                        + (server.up() ? server.state() : "down: " + server.reason())));
        for (Status.ConnectorStatus connector : status.connectors()) {
            if (!connector.state().equals("running")) {
                troubles.add(connector.name() + " is " + connector.state());
            }
            // These ask for other servers, for takes or for a deploy, and block no admin call.
            connector.problems().stream()
                    .filter(problem -> !problem.contains("is placed at site")
                            && !problem.contains("holds its writers back")
                            && !problem.contains("partitions"))
                    .forEach(problem -> troubles.add(connector.name() + ": " + problem));
        }
        troubles.addAll(status.problems());
        Stream.concat(Stream.of(status.catalog()), status.shards().stream())
                .filter(shard -> shard.copies().size() > status.copies())
                .forEach(shard -> troubles.add("shard " + shard.id() + " has too many copies"));
        if (status.shards().isEmpty() || status.unconfirmed() || status.unavailable() + status.underReplicated() > 0) {
            troubles.add("some shards are missing, unconfirmed, unavailable or short of copies");
        }
        if (owesRepeat) {
            troubles.add("`recover` is to be repeated");
        }
        if (stage.busy > 0) {
            troubles.add("a call is under way");
        }
        return troubles;
    }

    /** A known issue: one copy has missed that a server was replaced, and another has since lost its disk. */
    private boolean awaitsRemovedServer(List<String> troubles) {
        return stage.hasLostDisk
                && troubles.stream()
                        .filter(trouble -> trouble.contains("from when it had other copies"))
                        .flatMap(trouble -> AWAITED_SERVER.matcher(trouble).results())
                        .anyMatch(
                                awaited -> stage.cluster.named(awaited.group(1)).isEmpty());
    }

    /** Takes back the storm's drains and demotions, and removes the servers that are gone. */
    private void putServersInOrder(Status.Reply status) {
        if (status.problems().stream().anyMatch(problem -> problem.contains("`tidelock copies 3`"))) {
            stage.desk.ask("copies 3", admin -> admin.copies(new CopyCount(3)));
        }
        for (Status.ServerStatus server :
                status.unavailable() > 0 ? List.<Status.ServerStatus>of() : status.servers()) {
            String id = server.id();
            if (stage.cluster.named(id).isEmpty()) {
                if (Command.remove(stage, id).toString().contains("add a server first")) {
                    var _ = stage.cluster.add();
                }
            } else if (server.state().equals("draining")) {
                stage.desk.ask("drain --undo " + id, admin -> admin.drain(new Membership.Drain(id, true)));
            } else if (server.state().equals("demoted")) {
                stage.desk.ask("demote --undo " + id, admin -> admin.demote(new Membership.Demote(id, true)));
            }
        }
    }

    private void followAdvice(String advice, List<SetAside> setAside) {
        if (!setAside.isEmpty()) {
            var request =
                    new SetAside.Dismiss(setAside.stream().map(SetAside::id).toList());
            stage.desk.ask(request.toString(), admin -> admin.dismiss(request));
        }
        if (advice.contains("`adopt`")) {
            adopt();
        } else if (advice.contains("`recover")) {
            Matcher named = NAMED_RECOVERY.matcher(recover(RECOVER_ALL));
            if (named.find()) {
                recover(new Membership.Recover(Integer.parseInt(named.group(1)), stage.anyServer(), true));
            }
        } else {
            for (Tenant tenant : stage.tenants) {
                if (advice.lines()
                        .anyMatch(line -> line.contains("undeploy") && line.matches(".*\\b" + tenant.name + "\\b.*"))) {
                    tenant.damaged = true;
                    tenant.undeploy(true, false);
                }
            }
            for (Family family : stage.families) {
                if (advice.lines().anyMatch(line -> line.contains("undeploy") && line.contains(Family.NAME))) {
                    family.damaged = true;
                    family.undeploy(Division.WHOLE, true, false);
                }
            }
        }
    }

    private void adopt() {
        var answer = stage.desk.ask("adopt", admin -> admin.adopt(new Membership.Adopt(true)));
        Matcher missing = MISSING_SERVERS.matcher(answer.toString());
        if (missing.find()) {
            Splitter.on(", ")
                    .splitToStream(missing.group(1))
                    .filter(id -> stage.cluster.named(id).isEmpty())
                    .forEach(stage.cluster::add);
        }
    }

    /** Returns what the operator reads. */
    private String recover(Membership.Recover request) {
        stage.desk.killsNextServer = world.chance(0.5);
        Answer<Membership.Recovered> answer = stage.desk.ask(request.toString(), admin -> admin.recover(request));
        owesRepeat = answer.isUnknown() || (owesRepeat && answer.isRefused());
        if (answer.reply().isPresent() && !stage.givenUp.isEmpty()) {
            stage.cluster.bringBack(stage.givenUp.removeFirst());
        }
        for (Tenant tenant : stage.tenants) {
            tenant.damaged |= answer.reply()
                    .filter(reply -> reply.connectors().contains(tenant.name))
                    .isPresent();
        }
        for (Family family : stage.families) {
            family.damaged |= answer.isUnknown()
                    || answer.reply().stream()
                            .anyMatch(reply -> reply.connectors().stream().anyMatch(Family::includes));
        }
        return answer.toString();
    }
}
