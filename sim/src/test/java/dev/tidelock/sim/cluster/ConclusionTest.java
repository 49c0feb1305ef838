package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.deploy.Remains;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A forced undeploy of a connector whose parts have stopped hearing each other, at every moment of a step. */
class ConclusionTest {
    private static final int SHARDS = 3;
    private static final int PUTS = 4;
    private static final int MOMENTS = 40;

    private static final PartMemory FULL = new PartMemory() {
        @Override
        public boolean admit(Part part, long excessBytes) {
            return false;
        }

        @Override
        public void release(Part part) {}
    };

    private enum Fault {
        CUT_OFF,
        ASLEEP,
        ASLEEP_AFTER_LOSING_ITS_LAST_RECORDS
    }

    @Test
    void everyPortOfAStepGetsItsOutcomeOrNoneDoes() {
        for (Fault fault : Fault.values()) {
            int stuck = 0;
            for (int moment = 0; moment < MOMENTS * SHARDS; moment++) {
                stuck += undeploy(fault, moment % SHARDS, moment / SHARDS) ? 1 : 0;
            }
            assertThat(stuck).as("runs that did not drain, " + fault).isGreaterThan(SHARDS);
        }
    }

    @Test
    void everyDroppedItemIsCountedOnce() {
        for (String way : List.of(
                "fifo<2>(in, x) sync(x, y) fifo<2>(y, out)",
                "sync(in, x) fifo<2>(x, y) sync(y, out)",
                "sync(in, x) syncfifo1(x, y) sync(y, out)")) {
            for (Fault fault : Fault.values()) {
                for (int moment = 0; moment < MOMENTS * SHARDS; moment++) {
                    count("(in, out, a, b) { sync(a, b) " + way + " }", fault, moment % SHARDS, moment / SHARDS);
                }
            }
        }
    }

    /** Returns whether the parts could not finish their rounds. */
    private static boolean undeploy(Fault fault, int victim, int moment) {
        Lockstep cluster =
                new Lockstep("(in, x, y, a, b) { sync(a, b) sync(in, x) sync(in, y) }", "a=1 b=1 in=0 x=1 y=2");
        long deployment = deployment(cluster);
        Service in = cluster.open("in");
        List<Service> readers = List.of(cluster.open("x"), cluster.open("y"));
        boolean drained = interrupt(cluster, in, readers, fault, victim, moment);
        for (int attempt = 1; attempt <= SHARDS; attempt++) {
            List<ByteString> decisions = new ArrayList<>();
            order(cluster, admin -> admin.decisions(deployment, decisions::add));
            assertThat(decisions).hasSize(SHARDS);
            // The catalog's leader may fail when only some parts have the order.
            IntStream.range(0, attempt)
                    .forEach(shard -> cluster.host(shard).engine.admin().conclude(deployment, decisions, () -> {}));
        }
        order(cluster, admin -> assertThat(admin.report()).allMatch(part -> part.drained() && part.inDoubt() == 0));
        order(cluster, admin -> admin.retire(deployment, () -> {}));

        String context = fault + " on shard " + victim + " at " + moment;
        Service writer = cluster.openClosed("in", Operation.PUT);
        IntStream.range(0, PUTS).forEach(item -> writer.put(Service.item(item)));
        cluster.run(20);
        assertThat(writer.completions()).as(context).isGreaterThanOrEqualTo(in.completions());
        for (String port : List.of("x", "y")) {
            Service reader = cluster.openClosed(port, Operation.TAKE);
            IntStream.range(0, PUTS).forEach(_ -> reader.take());
            cluster.run(20);
            assertThat(reader.taken)
                    .as(port + ", " + context)
                    .isEqualTo(IntStream.range(0, writer.completions())
                            .mapToObj(Service::item)
                            .toList());
        }
        return !drained;
    }

    /** Every acknowledged item is counted as dropped or has an outcome at the reader, and none both. */
    private static void count(String connector, Fault fault, int victim, int moment) {
        Lockstep cluster = new Lockstep(connector, "a=1 b=1 in=0 x=1 y=1 out=2");
        long deployment = deployment(cluster);
        interrupt(cluster, cluster.open("in"), List.of(cluster.open("out")), fault, victim, moment);
        List<ByteString> decisions = new ArrayList<>();
        order(cluster, admin -> admin.decisions(deployment, decisions::add));
        List<Stock> remains = new ArrayList<>();

        order(cluster, admin -> admin.remains(deployment, decisions, remains::addAll));

        order(cluster, admin -> admin.conclude(deployment, decisions, () -> {}));
        order(cluster, admin -> admin.retire(deployment, () -> {}));

        Service writer = cluster.openClosed("in", Operation.PUT);
        Service reader = cluster.openClosed("out", Operation.TAKE);
        IntStream.range(0, PUTS).forEach(item -> writer.put(Service.item(item)));
        IntStream.range(0, PUTS).forEach(_ -> reader.take());
        cluster.run(20);
        assertThat(Remains.total(remains).stream().mapToLong(Stock::items).sum())
                .as("%s, %s on shard %d at %d", connector, fault, victim, moment)
                .isEqualTo(writer.completions() - reader.taken.size());
    }

    private static long deployment(Lockstep cluster) {
        return cluster.host(0).engine.admin().report().getFirst().deployment();
    }

    /** Lets items flow, lets the fault happen, and freezes all parts. Returns whether they drained. */
    private static boolean interrupt(
            Lockstep cluster, Service in, List<Service> readers, Fault fault, int victim, int moment) {
        long deployment = deployment(cluster);
        cluster.run(20);
        for (int tick = 0; tick < moment + 5; tick++) {
            if (tick % 3 == 0 && tick < 3 * PUTS) {
                in.put(Service.item(tick / 3));
                readers.forEach(Service::take);
            }
            cluster.host(victim).stalled = fault == Fault.ASLEEP_AFTER_LOSING_ITS_LAST_RECORDS && tick >= moment;
            cluster.run(1);
        }
        if (fault == Fault.CUT_OFF) {
            cluster.host(victim).delayed = true;
        } else {
            cluster.partMemory = FULL;
            cluster.elect(victim);
        }

        order(cluster, admin -> admin.freeze(deployment, true, () -> {}));
        List<PartReport> frozen = new ArrayList<>();
        order(cluster, admin -> frozen.addAll(admin.report()));
        return frozen.stream().allMatch(PartReport::drained);
    }

    private static void order(Lockstep cluster, Consumer<Admin> order) {
        IntStream.range(0, SHARDS)
                .forEach(shard -> order.accept(cluster.host(shard).engine.admin()));
        cluster.run(50);
    }
}
