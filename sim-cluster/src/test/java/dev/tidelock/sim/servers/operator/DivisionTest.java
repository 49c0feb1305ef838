package dev.tidelock.sim.servers.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.cluster.api.Collect;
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

    @Test
    void beforeLevel4NoDivisionLeavesOutAPortAtWhichAReplayCouldComeBack() {
        Connector renamed =
                Treo.compileText("main", "import reo.fifo; main(orders, out) { fifo<9>(orders, out) }", Map.of());
        Scenario.playAtEarlierLevel(stage -> {
            divide(stage, "q", QUEUE, 1).require("deploy");
            client(stage, "q@0/in").put("1", SteadyClient.SILENCE);
            client(stage, "q@0/out").take(SteadyClient.SILENCE);
            assertThat(divide(stage, "q", renamed, 2).toString()).contains("(port in)", "upgrade --finish");
            divide(stage, "q", renamed, 1).require("deploy");
            assertThat(divide(stage, "q", renamed, 2).toString()).contains("(port in)", "upgrade --finish");
        });
    }

    @Test
    void norIsATakeKeptTwiceThatRacesTheFirst() {
        Scenario.playAtEarlierLevel(stage -> {
            for (int step = 0; step < 12; step++) {
                String name = "q" + step;
                long delayNanos = step * stage.world.mix.commitNanos() / 2;
                divide(stage, name, QUEUE, 0).require("deploy");
                Open.Builder open = Open.newBuilder().setClient("yard").setProtocol(1);
                Request take = Request.newBuilder()
                        .setOpen(open.setPort(name + "/out"))
                        .addTakes(Takes.newBuilder().setFirstSeq(1).setCount(1))
                        .build();
                Request put = Request.newBuilder()
                        .setOpen(open.setPort(name + "/in"))
                        .addPuts(Puts.newBuilder().setFirstSeq(1).addValues(ByteString.copyFromUtf8("7")))
                        .build();
                var _ = Client.send(stage, take, Duration.ofSeconds(5));
                stage.world.sleep(Duration.ofMillis(500).toNanos());
                stage.world.outside.start("writer", () -> {
                    stage.world.sleep(delayNanos);
                    var _ = Client.send(stage, put, Duration.ofSeconds(1));
                });
                boolean isDivided = !divide(stage, name, QUEUE, 2).isRefused();
                stage.world.sleep(Duration.ofSeconds(2).toNanos());

                if (isDivided) {
                    var request = new Collect(name + "/out", "yard", null, false);
                    assertThat(stage.desk
                                    .ask("collect", admin -> admin.collect(request))
                                    .require("collect")
                                    .takes())
                            .as("what partition 0 has a second copy of")
                            .isEmpty();
                }
            }
        });
    }

    private static Answer<Deploy.Reply> divide(Stage stage, String name, Connector connector, int count) {
        Deploy request = new Deploy(name, connector, List.of(), Settings.DEFAULT, false, true)
                .withPartitions(count == 0 ? null : new Deploy.Partitions(count, null, false));
        return stage.desk.ask("deploy", admin -> admin.deploy(request));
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
