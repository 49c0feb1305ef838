package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four of a shard's five copies start without the fifth, and a sixth server may take its place. */
class LateCopyTest {
    private static final long SECOND = 1000 * MILLISECOND;

    @ParameterizedTest(name = "rolled back: {0}, replaced: {1}, no view lists it: {2}")
    @CsvSource({"true,false,false", "true,true,false", "true,true,true", "false,true,false"})
    void theFifthCopyStopsTheShardIfItKnowsMore(boolean rolledBack, boolean replaced, boolean unlisted) {
        Scenario.play(mix -> mix.copies == 5 && mix.servers == (replaced ? 6 : 5), stage -> {
            var audit = new Audit(stage, stage.tenants.getFirst());
            stage.tenants
                    .getFirst()
                    .deploy(new Shape(0, Shape.LARGEST, List.of("a", "a")), false)
                    .require("deploy");
            int id = new Healing(stage)
                    .run()
                    .connectors()
                    .getFirst()
                    .fragments()
                    .getFirst()
                    .shard();
            Path folder = Machine.folderOf(id);
            if (unlisted) {
                // An earlier recovery must not pass for one that gave the copy up.
                Disaster.putBack(stage, folder).run();
                stage.world.sleep(5 * SECOND);
                stage.desk
                        .ask("recover", admin -> admin.recover(Healing.RECOVER_ALL))
                        .require("recover");
                var _ = new Healing(stage).run();
            }
            List<Machine> holders = shard(stage, id).copies().stream()
                    .map(server -> stage.cluster.named(server).orElseThrow())
                    .toList();
            Machine late = holders.getLast();
            Map<Machine, Map<Path, byte[]>> backups =
                    Maps.toMap(holders.subList(0, holders.size() - 1), machine -> machine.files(folder));
            audit.putOne();
            stage.world.sleep(SECOND);

            holders.forEach(Machine::kill);
            if (rolledBack) {
                backups.forEach((machine, files) -> machine.rollBack(folder, files));
            }
            backups.keySet().forEach(Machine::start);
            await(stage, id, shard -> shard.leader() != null && shard.copies().contains(late.id) != replaced);
            if (unlisted) {
                // As when it has saved the view that replaces it, and died before its report.
                late.names(Machine.DATA).stream()
                        .filter(file -> file.getFileName().toString().startsWith("catalog"))
                        .forEach(file -> late.putBack(file, Map.of()));
            }
            late.start();
            stage.world.sleep(5 * SECOND);

            if (!rolledBack) {
                assertThat(new Healing(stage).run().setAside()).isEmpty();
                return;
            }
            assertThat(shard(stage, id).leader()).isNull();
            assertThat(shard(stage, id).waitingFor()).contains("`recover");
            var request = new Membership.Recover(id, holders.getFirst().id, true);
            stage.desk.ask("recover", admin -> admin.recover(request)).require("recover");
            stage.world.sleep(5 * SECOND);
            assertThat(shard(stage, id).leader()).isNotNull();
            assertThat(stage.status().require("status").setAside())
                    .map(SetAside::server)
                    .containsExactly(late.id);
        });
    }

    private static Status.ShardStatus shard(Stage stage, int id) {
        return stage.status().require("status").shards().stream()
                .filter(shard -> shard.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private static void await(Stage stage, int id, Predicate<Status.ShardStatus> condition) {
        for (int looks = 0; ; looks++) {
            stage.world.sleep(5 * SECOND);
            if (condition.test(shard(stage, id))) {
                return;
            }
            World.require(looks < 30, "it stays as " + shard(stage, id));
        }
    }
}
