package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.sim.servers.world.Machine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What rare seeds have found, told as scripts that bring it about under any seed. */
class ScenarioTest {
    private static final long SECOND = 1000 * MILLISECOND;

    @Test
    void aDeployThatAForcedUndeployOvertakesIsNotDenied() {
        Scenario.play(stage -> {
            Tenant tenant = stage.tenants.getFirst();
            List<Answer<Deploy.Reply>> deploys = new ArrayList<>();
            for (int eighths = 0; eighths < 40; eighths++) {
                stage.inBackground(() -> deploys.add(tenant.deploy(Shape.FREE, true)));
                stage.world.sleep(eighths * stage.world.mix.commitNanos() / 8);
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

    /** A restore brings back the ids of deployments, which the log of a copy may still have in their later state. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatACopyKnewBeforeARestoreStopsNoShard(boolean missesTheRestore) {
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
