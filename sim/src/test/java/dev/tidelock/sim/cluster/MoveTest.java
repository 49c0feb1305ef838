package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.deploy.Stocks;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.move.Moves;
import dev.tidelock.engine.part.PartLocations;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Moves whose pieces end in awkward places, and moves that meet a bug. */
class MoveTest {
    private static final String MAILBOX =
            "(in, out, unclaimed) { mailbox<\"value.to\", \"1h\", 1000>(in, out, unclaimed) }";
    private static final List<Value> ITEMS = IntStream.range(0, 3)
            .mapToObj(n -> Value.json("{\"to\":\"ann\",\"scan\":\"%s\"}"
                    .formatted(String.valueOf(n).repeat(300_000))))
            .toList();

    private final Lockstep cluster = new Lockstep(MAILBOX, "");
    private final List<Boolean> arrived = new ArrayList<>();

    MoveTest() {
        cluster.open("in").putAll(ITEMS);
        cluster.run(50);
        cluster.open("out", "ann").takeAll(2);
        cluster.run(50);
    }

    @Test
    void aMailboxMovesWhoseQueueBeginsWhereAPieceEnds() {
        cluster.addShard(1);
        cluster.move(1, arrived::add);
        cluster.run(200);

        assertThat(arrived).containsExactly(true);
        cluster.movePorts(1);
        assertAllItemsAreThere();
    }

    @Test
    void aPartThatIsHaltedAtTheTargetStaysWhereItIs() {
        cluster.addShard(1);
        cluster.haltedShards.add(1);
        cluster.move(1, arrived::add);
        cluster.run(200);

        assertThat(arrived).containsExactly(false);
        assertAllItemsAreThere();
    }

    @Test
    void aPartThatThrowsAsItStartsIsTheCulpritAndThenArrivesHalted() {
        cluster.partMemory = new PartMemory() {
            @Override
            public boolean admit(Part any, long excessBytes) {
                throw new IllegalStateException("planted by the test");
            }

            @Override
            public void release(Part any) {}
        };
        PartReport part = cluster.host(0).engine.admin().report().getFirst();
        cluster.addShard(1);
        cluster.move(1, arrived::add);
        assertThatThrownBy(() -> cluster.run(200)).hasMessage("planted by the test");
        assertThat(cluster.host(1).engine.culprit()).isEqualTo(new PartId(part.connector(), part.deployment()));

        cluster.haltedShards.add(1);
        cluster.elect(1);
        cluster.runUntil(10_000, () -> !arrived.isEmpty());
        assertThat(arrived).containsExactly(true);
        assertThat(cluster.host(1).engine.admin().report().getFirst().whyAsleep())
                .contains("is halted");

        cluster.haltedShards.clear();
        cluster.partMemory = PartMemory.ENDLESS;
        cluster.elect(1);
        cluster.movePorts(1);
        assertAllItemsAreThere();
    }

    @Test
    void anOrderThatThrowsFailsAloneOnceItsPartIsHalted() {
        var part = new PartId("any", 7);
        var bug = new IllegalStateException("planted by the test");
        Runnable order = () -> {
            throw bug;
        };
        List<RuntimeException> failed = new ArrayList<>();
        assertThatThrownBy(() -> cluster.host(0).engine.runFor(part, order, failed::add))
                .isSameAs(bug);
        assertThat(cluster.host(0).engine.culprit()).isEqualTo(part);

        cluster.haltedShards.add(0);
        cluster.elect(0);
        cluster.host(0).engine.runFor(part, order, failed::add);
        assertThat(failed).containsExactly(bug);
    }

    /** Release 0.6.0 cuts its pieces so. */
    @Test
    void aPieceMayLeaveAQueueEmpty() {
        Target target = new Target();
        int face = target.part().keyed().getFirst().face().index();
        target.receive(new Effect.OpenQueue(face, 0, "n".repeat(300_000)));

        assertThat(target.part().keyed().getFirst().queues().all()).hasSize(1);
        assertThatThrownBy(() -> Stocks.count(target.part())).hasMessageContaining("has not arrived");
    }

    @Test
    void aPieceThatCannotBeAppliedIsReportedAndDropped() {
        Target target = new Target();
        int face = target.part().keyed().getFirst().face().index();
        target.receive(new Effect.OpenQueue(face, 0, "ann"), new Effect.OpenQueue(face, 0, "ann"));

        assertThat(target.bugs).hasSize(1);
        assertThat(target.part().keyed().getFirst().queues().all()).isEmpty();
    }

    private void assertAllItemsAreThere() {
        Service ann = cluster.resume("out", "ann");
        cluster.run(20);
        ann.takeAll(3);
        cluster.run(50);
        assertThat(ann.taken).isEqualTo(ITEMS);
    }

    /** A shard that expects a mailbox, and runs nothing. */
    private static final class Target {
        final List<Object> bugs = new ArrayList<>();
        private final Part definition = Scenario.placed(Scenario.compile(MAILBOX), Map.of())
                .plan()
                .parts()
                .getFirst();
        private final Store store = new Store(1);
        private final Moves moves;

        Target() {
            var context = new Context(store, 1, 0, Reflection.newProxy(Links.Listener.class, (_, _, _) -> null));
            context.host = Reflection.newProxy(
                    dev.tidelock.engine.Host.class,
                    (_, method, args) -> method.getName().equals("reportBug")
                            ? bugs.add(args)
                            : method.invoke(dev.tidelock.engine.Host.NONE, args));
            moves = new Moves(
                    context, Reflection.newProxy(Moves.Residents.class, (_, method, _) -> switch (method.getName()) {
                        case "isHalted" -> false;
                        case "roomBytes" -> Long.MAX_VALUE;
                        default -> null;
                    }));
            moves.expect(definition, 1, 0, _ -> {});
        }

        PartStore part() {
            return store.part(definition.deployment());
        }

        void receive(Effect... effects) {
            RecordWriter record = new RecordWriter();
            List.of(effects).forEach(record::write);
            ByteString piece = record.finish();
            moves.receive(
                    0,
                    Messages.Message.newBuilder()
                            .setDeployment(definition.deployment())
                            .setReceiver(PartLocations.stay(0, 1))
                            .setTransfer(Messages.Transfer.newBuilder()
                                    .setAttempt(1)
                                    .setFirst(true)
                                    .setNumber(1)
                                    .setRecord(piece))
                            .build());
        }
    }
}
