package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import dev.tidelock.verify.Call;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What rare seeds have found, told as scripts that bring it about under any seed. */
class ScenarioTest {
    private static final long SECOND = 1000 * MILLISECOND;

    @Test
    void aDeployThatAForcedUndeployOvertakesIsNotDenied() {
        Scenario.play(stage -> {
            Tenant tenant = stage.tenants.getFirst();
            List<Answer<Deploy.Reply>> deploys = new ArrayList<>();
            // The window is narrow, so the moments between are tried too, until a deploy has been overtaken.
            for (int round = 0; round < 40 || (round < 400 && deploys.stream().noneMatch(Answer::isUnknown)); round++) {
                stage.inBackground(() -> deploys.add(tenant.deploy(Shape.FREE, true)));
                stage.world.sleep((10L * (round % 40) + round / 40) * stage.world.mix.commitNanos() / 80);
                stage.inBackground(tenant::describe);
                var _ = tenant.undeploy(true, false);
                var _ = new Healing(stage).run();
                var _ = tenant.undeploy(true, false);
            }
            assertThat(deploys).noneMatch(Answer::isRefused).anyMatch(Answer::isUnknown);
            tenant.model.check();
        });
    }

    @Test
    void aRepeatedRecoverNamesAConnectorThatWasUndeployedMeanwhile() {
        Scenario.play(stage -> {
            Tenant tenant = stage.tenants.getFirst();
            tenant.deploy(new Shape(0, Shape.LARGEST, List.of("a", "a")), false).require("deploy");
            int shard = stage.status()
                    .require("status")
                    .connectors()
                    .getFirst()
                    .fragments()
                    .getFirst()
                    .shard();
            Runnable putBack = Disaster.putBack(stage, Machine.folderOf(shard));
            new Audit(stage, tenant).putOne();
            putBack.run();
            stage.world.sleep(5 * SECOND);
            Supplier<List<String>> recover = () -> stage.desk
                    .ask("recover", admin -> admin.recover(Healing.RECOVER_ALL))
                    .require("recover")
                    .connectors();

            assertThat(recover.get()).containsExactly(tenant.name);
            tenant.undeploy(false, false).require("undeploy");
            assertThat(recover.get()).containsExactly(tenant.name);
        });
    }

    @Test
    void anInterruptedDeletionLeavesNoHalfCopyToRaiseAnAlarm() {
        Scenario.play(stage -> {
            new Audit(stage, stage.tenants.getFirst()).deployFreely();
            stage.cluster.add();
            var _ = new Healing(stage).run();
            Machine drained = stage.cluster.named("a1").orElseThrow();
            List<Path> kept = new ArrayList<>();
            drained.disk.inject(call -> call.operation() == FakeDisk.Operation.REMOVE
                            && call.path().endsWith("log")
                            && kept.add(call.path())
                    ? FakeDisk.Fault.ERROR
                    : FakeDisk.Fault.NONE);
            var _ = stage.desk.ask("drain", admin -> admin.drain(new Membership.Drain(drained.id, false)));
            stage.world.sleep(5 * SECOND);
            assertThat(drained.names(Machine.DATA.resolve("groups")))
                    .filteredOn(folder -> folder.getFileName().toString().startsWith("shard-"))
                    .allMatch(
                            folder -> !drained.names(folder.resolve("data/log")).isEmpty(), "is whole");
            drained.stop();
            drained.start();
            stage.world.sleep(5 * SECOND);

            assertThat(kept).isNotEmpty();
            assertThat(new Healing(stage).run().setAside()).isEmpty();
        });
    }

    @Test
    void aNewServerWhoseViewIsOfALostHistoryFindsACatalogThatHasMoved() {
        Scenario.play(stage -> {
            Machine survivor = stage.cluster.named("a1").orElseThrow();
            Machine bystander = stage.cluster.add();
            var _ = new Healing(stage).run();
            survivor.kill();
            stage.world.sleep(3 * SECOND);
            stage.desk
                    .ask("demote", admin -> admin.demote(new Membership.Demote(bystander.id, false)))
                    .require("demote");
            stage.world.sleep(SECOND);
            List.of("b1", "c1")
                    .forEach(id -> stage.cluster.retire(stage.cluster.named(id).orElseThrow()));
            Machine newcomer = stage.cluster.add();
            stage.world.sleep(5 * SECOND);
            newcomer.kill();
            survivor.start();
            stage.world.sleep(2 * SECOND);
            recoverAll(stage);
            List<String> heirs =
                    Stream.generate(() -> stage.cluster.add().id).limit(3).toList();
            stage.world.sleep(10 * SECOND);
            for (Machine known : List.of(survivor, bystander)) {
                var _ = stage.desk.ask("drain", admin -> admin.drain(new Membership.Drain(known.id, false)));
            }
            stage.world.sleep(20 * SECOND);
            assertThat(stage.status().require("status").catalog().copies()).hasSameElementsAs(heirs);

            newcomer.start();
            stage.world.sleep(15 * SECOND);
            Member member = requireNonNull(newcomer.member());
            assertThat(newcomer.program().look(member::health).ready()).isTrue();
        });
    }

    @Test
    void aLoneSurvivorThatRestartsWithAnOldViewAsksNobodyWhoWasGivenUp() {
        Scenario.play(stage -> {
            Stream.generate(stage.cluster::add).limit(3).forEach(_ -> {});
            stage.world.sleep(10 * SECOND);
            Status.Reply before = new Healing(stage).run();
            Status.ShardStatus shard = before.shards().stream()
                    .filter(each -> each.copies().stream()
                                    .filter(before.catalog().copies()::contains)
                                    .count()
                            < 2)
                    .findFirst()
                    .orElseThrow();
            List<Machine> copies = shard.copies().stream()
                    .map(id -> stage.cluster.named(id).orElseThrow())
                    .toList();
            Machine survivor = copies.getFirst();
            survivor.disk.inject(call -> call.path().getFileName().toString().startsWith("catalog")
                    ? FakeDisk.Fault.ERROR
                    : FakeDisk.Fault.NONE);
            copies.subList(1, 3).forEach(stage.cluster::retire);
            recoverAll(stage);

            survivor.kill();
            survivor.disk.heal();
            survivor.start();
            stage.world.sleep(10 * SECOND);
            assertThat(stage.status().require("status").shards())
                    .filteredOn(each -> each.leader() == null)
                    .allSatisfy(each -> assertThat(each.waitingFor()).contains("`recover"));
        });
    }

    /** The resume comes after the first new division has been judged, and before the old port closes. */
    @Test
    void aTakeThatAnEarlierDivisionLeftBehindForbidsNoLaterOne() {
        Scenario.play(stage -> {
            for (int commits = 0; commits < 12; commits++) {
                String name = "divided" + commits;
                Deploy whole = Shape.FREE.request(name, true, true);
                IntFunction<Answer<Deploy.Reply>> divide = count -> stage.desk.ask(
                        "deploy",
                        admin -> admin.deploy(whole.withPartitions(new Deploy.Partitions(count, null, false))));
                stage.desk.ask("deploy", admin -> admin.deploy(whole)).require("deploy");
                quiet(stage, name + "/in").put("1", Resident.PATIENCE);
                quiet(stage, name + "/out").take(Resident.PATIENCE);
                List<Answer<Deploy.Reply>> first = new ArrayList<>();
                stage.inBackground(() -> first.add(divide.apply(1)));
                stage.world.sleep(commits * stage.world.mix.commitNanos());
                Open.Builder resume = Open.newBuilder()
                        .setPort(name + "/out")
                        .setClient("quiet")
                        .setResume(true)
                        .setGeneration(2);
                var _ = Client.send(stage, Request.newBuilder().setOpen(resume).build(), SteadyClient.SILENCE);
                stage.world.sleep(SECOND);

                assertThat(divide.apply(2).isRefused())
                        .isEqualTo(first.getFirst().isRefused());
            }
        });
    }

    @Test
    void anUnusedShardThatWasStartedWithoutAnAbsentCopyTakesItBack() {
        Scenario.play(stage -> {
            List<Machine> copies = Stream.generate(stage.cluster::add).limit(3).toList();
            stage.world.sleep(10 * SECOND);
            Status.Reply before = new Healing(stage).run();
            Path folder = Machine.folderOf(before.shards().stream()
                    .filter(shard -> Collections.disjoint(
                            shard.copies(), before.catalog().copies()))
                    .findFirst()
                    .orElseThrow()
                    .id());
            copies.forEach(Machine::kill);
            copies.subList(0, 2).forEach(Machine::start);
            Machine first = stage.cluster
                    .named(requireNonNull(before.catalog().leader()))
                    .orElseThrow();
            first.stop();
            first.start();
            stage.world.sleep(3 * SECOND);

            // The catalog's leader dies as soon as it has told the two to go on alone.
            Machine leader = stage.cluster.leader(Shard.CATALOG).orElseThrow();
            var told = new CompletableFuture<Boolean>();
            copies.getFirst().disk.inject(call -> {
                if (call.path().startsWith(folder) && told.complete(true)) {
                    stage.world.clock.after(0, leader::kill);
                }
                return FakeDisk.Fault.NONE;
            });
            assertThat(Waiting.done(told, Duration.ofMinutes(2))).isTrue();
            stage.world.sleep(MILLISECOND);
            stage.cluster.machines().forEach(Machine::start);
            stage.world.sleep(20 * SECOND);
            List<Status.ShardStatus> waiting = stage.status().require("status").shards().stream()
                    .filter(shard -> shard.waitingFor() != null)
                    .toList();
            assertThat(waiting).isEmpty();
            var _ = new Healing(stage).run();
        });
    }

    private static SteadyClient quiet(Stage stage, String port) {
        return new SteadyClient(stage, port, "quiet") {
            @Override
            void onOutcome(Call call, @Nullable String refusal) {}
        };
    }

    private static void recoverAll(Stage stage) {
        stage.desk.ask("recover", admin -> admin.recover(Healing.RECOVER_ALL)).require("recover");
    }

    /** A restore brings back the ids of deployments, which the log of a copy may still have in their later state. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void whatACopyKnewBeforeARestoreStopsNoShard(boolean missesTheRestore, boolean movesToNewShard) {
        Scenario.play(stage -> {
            Tenant tenant = stage.tenants.getFirst();
            tenant.deploy(new Shape(0, Shape.LARGEST, List.of("a", "b")), false).require("deploy");
            SavedBackup backup = SavedBackup.take(stage).orElseThrow();
            for (int revisions = 0; revisions < 4; revisions++) {
                new Audit(stage, tenant).crossWire();
                stage.world.sleep(SECOND);
            }
            Machine witness = stage.cluster.named("c1").orElseThrow();
            if (missesTheRestore) {
                witness.kill();
            }
            tenant.undeploy(true, true).require("undeploy");
            var _ = backup.restore(Map.of());
            witness.kill();
            if (movesToNewShard) {
                var _ = stage.cluster.add("c2");
                stage.world.sleep(3 * SECOND);
                String newcomer = stage.cluster.add("a2").id;
                stage.world.sleep(10 * SECOND);
                World.require(tenant.move(newcomer).require("move").moved(), "nothing has moved");
            }

            // Its copy of the shard at site b finds no leader, and so tells the shard at site a what it knows.
            List<Machine> leader = List.of(stage.cluster.named("b1").orElseThrow());
            stage.cluster.network.cut(leader, List.of(witness), 5 * SECOND);
            stage.cluster.network.cut(List.of(witness), leader, 5 * SECOND);
            witness.start();
            stage.world.sleep(5 * SECOND);
            var _ = new Healing(stage).run();
            new Audit(stage, new Tenant(stage, tenant.name)).crossWire();
        });
    }
}
