package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.UnbuildablePartException;
import dev.tidelock.model.Part;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Parts that sleep because they kept breaking their engines. */
class HaltTest {
    private static final String PLACEMENT = "in=0 x=1 y=1 out=2";
    private static final int SHARDS = 3;
    private static final int MOMENTS = 16;
    private static final int PUTS = 4;

    @Test
    void aChangeFinishesWhatWasUnderWayAndKeepsEveryItem() {
        for (String way : List.of(
                "sync(in, x) sync(x, y) sync(y, out)",
                "fifo<2>(in, x) sync(x, y) fifo<2>(y, out)",
                "sync(in, x) fifo<2>(x, y) sync(y, out)")) {
            for (int moment = 0; moment < MOMENTS * SHARDS; moment++) {
                haltAndChange("(in, out) { " + way + " }", moment % SHARDS, moment / SHARDS, false);
                haltAndChange("(in, out) { " + way + " }", moment % SHARDS, moment / SHARDS, true);
            }
        }
    }

    private static void haltAndChange(String connector, int victim, int moment, boolean refused) {
        String context = connector + " on shard " + victim + " at " + moment;
        Lockstep cluster = new Lockstep(connector, PLACEMENT);
        if (!cluster.shards().contains(victim)) {
            return;
        }
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        for (int tick = 0; tick < moment; tick++) {
            if (tick % 3 == 0 && tick < 3 * PUTS) {
                in.put(Service.item(tick / 3));
                out.take();
            }
            cluster.run(1);
        }
        cluster.haltedShards.add(victim);
        cluster.elect(victim);
        cluster.run(moment % 2 == 0 ? 5 : 1500);
        Admin admin = cluster.host(victim).engine.admin();
        assertThat(admin.report())
                .extracting(PartReport::whyAsleep)
                .allSatisfy(why -> assertThat(why).contains("is halted"));

        cluster.haltedShards.clear();
        admin.pause(admin.report().getFirst().deployment(), () -> {});
        admin.reviewHalts();
        Change change = cluster.change(connector, PLACEMENT).through(Change.Step.PAUSE);
        if (refused) {
            change.callOff();
        } else {
            change.finish();
        }

        var items = IntStream.range(0, PUTS).mapToObj(Service::item).toList();
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        writer.putAll(items);
        reader.takeAll(PUTS + 1);
        cluster.runUntil(3000, () -> reader.taken.size() >= PUTS);
        cluster.run(30);
        assertThat(reader.taken).as(context).isEqualTo(items);
        assertThat(writer.completions()).as(context).isEqualTo(PUTS);
    }

    @Test
    void aPartThatCannotBeBuiltIsNamedAndCanBeHalted() {
        Lockstep cluster = new Lockstep("(in, out) { fifo1(in, out) }", "");
        PartReport part = cluster.host(0).engine.admin().report().getFirst();
        cluster.partMemory = new PartMemory() {
            @Override
            public boolean admit(Part any, long excessBytes) {
                throw new IllegalStateException("planted by the test");
            }

            @Override
            public void release(Part any) {}
        };

        assertThatThrownBy(() -> cluster.elect(0))
                .isInstanceOfSatisfying(
                        UnbuildablePartException.class,
                        e -> assertThat(e.part()).isEqualTo(new PartId(part.connector(), part.deployment())));

        cluster.haltedShards.add(0);
        cluster.elect(0);
        assertThat(cluster.open("in").hears()).containsExactly("HALTED");
    }
}
