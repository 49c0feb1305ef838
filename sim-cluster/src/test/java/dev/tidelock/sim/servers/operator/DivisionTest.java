package dev.tidelock.sim.servers.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.History;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Call;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DivisionTest {
    private static final Connector QUEUE =
            Treo.compileText("main", "import reo.fifo; main(in, out) { fifo<9>(in, out) }", Map.of());

    @Test
    void aPartitionThatStaysKeepsItsStepsForTheNewTime() {
        Scenario.play(stage -> {
            deploy(stage, 1, Duration.ofSeconds(10));
            client(stage, "q@0/in").put("1", SteadyClient.SILENCE);
            client(stage, "q@0/out").take(SteadyClient.SILENCE);
            stage.world.sleep(Duration.ofSeconds(2).toNanos());
            deploy(stage, 2, Duration.ofSeconds(60));
            stage.world.sleep(Duration.ofSeconds(15).toNanos());

            assertThat(stage.desk
                            .ask("history", admin -> admin.history(new History("q")))
                            .require("history")
                            .steps())
                    .hasSize(2);
        });
    }

    private static void deploy(Stage stage, int count, Duration history) {
        Settings settings = Settings.DEFAULT.withHistory(new Recording(history.toMillis(), null));
        Deploy request = new Deploy("q", QUEUE, List.of(), settings, false, true)
                .withPartitions(new Deploy.Partitions(count, null, false));
        stage.desk.ask("deploy", admin -> admin.deploy(request)).require("deploy");
    }

    private static SteadyClient client(Stage stage, String port) {
        return new SteadyClient(stage, port, "client") {
            @Override
            void onOutcome(Call call, @Nullable String refusal) {}
        };
    }
}
