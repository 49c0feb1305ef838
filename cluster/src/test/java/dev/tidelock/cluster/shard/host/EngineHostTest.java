package dev.tidelock.cluster.shard.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.PortName;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.shard.state.ShardFacts;
import dev.tidelock.cluster.shard.state.ShardFormat;
import dev.tidelock.cluster.shard.state.TermFacts;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.replication.Appender;
import dev.tidelock.replication.Group;
import dev.tidelock.treo.Treo;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EngineHostTest {
    private static final int PUTS = 40;
    private static final int VALUE_BYTES = 512 << 10;

    private static final byte[] FRAME_OF_A_STRANGER =
            Messages.Frame.newBuilder().setShard(99).build().toByteArray();

    private record Appended(int bytes, Group.Completion completion) {}

    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    private final BlockingQueue<Appended> log = new LinkedBlockingQueue<>();
    private final CountDownLatch unanswered = new CountDownLatch(PUTS);
    private final CountDownLatch transferred = new CountDownLatch(1);
    private final EngineHost host = hostOfQueue();

    @Test
    void anEngineWhoseRecordsDoNotCommitStopsTakingTurnsAndResumes() throws InterruptedException {
        for (int writer = 0; writer < PUTS; writer++) {
            put(writer);
        }
        host.start();
        Queue<Appended> uncommitted = new ArrayDeque<>();
        for (long bytes = 0; bytes < Turns.MAX_UNCOMMITTED_BYTES; ) {
            Appended next = log.take();
            uncommitted.add(next);
            bytes += next.bytes();
        }
        long waitingBytes = host.inboxBytes();

        // A frame asks for a turn between records, which would empty the inbox into the engine.
        host.receive(FRAME_OF_A_STRANGER, 0);
        assertThat(log.poll(1, TimeUnit.SECONDS)).isNull();
        assertThat(host.inboxBytes()).isGreaterThan(waitingBytes);
        assertThat(host.behind(new PortName("queue", "in"))).isTrue();
        assertThat(unanswered.getCount()).isEqualTo(PUTS);

        while (!unanswered.await(10, TimeUnit.MILLISECONDS)) {
            log.drainTo(uncommitted);
            for (Appended next; (next = uncommitted.poll()) != null; ) {
                next.completion().completed(true);
            }
        }
        assertThat(host.behind(new PortName("queue", "in"))).isFalse();
        assertThat(host.ended()).isFalse();
    }

    @Test
    void anEngineTakesNoMoreInputWhileTooManyRejectionsWaitForACommit() throws InterruptedException {
        Caller deaf = caller(() -> {});
        host.submit(0, engine -> {
            Session writer = engine.open("queue", "in", "writer", false, deaf);
            LongStream.rangeClosed(0, Turns.MAX_UNTOLD_ANSWERS)
                    .forEach(seq -> writer.take(seq + 1, Session.NO_TIMEOUT));
        });
        host.start();
        Appended first = log.take();
        var taken = new CountDownLatch(1);

        host.submit(0, _ -> taken.countDown());
        assertThat(taken.await(500, TimeUnit.MILLISECONDS)).isFalse();

        first.completion().completed(true);
        taken.await();
    }

    @Test
    void aHandoverWaitsUntilTheLogNamesTheStreams() throws InterruptedException {
        CompletableFuture<Void> handover = handOver(Duration.ofHours(1), false);
        Appended first = log.take();
        assertThat(transferred.await(500, TimeUnit.MILLISECONDS)).isFalse();

        first.completion().completed(true);
        while (!transferred.await(10, TimeUnit.MILLISECONDS)) {
            Optional.ofNullable(log.poll()).ifPresent(next -> next.completion().completed(true));
        }
        handover.join();
    }

    @Test
    void aPlannedHandoverThatCannotSaveInTimeIsCalledOff() {
        assertThatThrownBy(handOver(Duration.ofMillis(100), false)::join).hasCauseInstanceOf(TimeoutException.class);
        assertThat(transferred.getCount()).isOne();
        assertThat(host.ended()).isFalse();
    }

    @Test
    void anUrgentOneGoesAhead() {
        handOver(Duration.ofMillis(100), true).join();
        assertThat(transferred.getCount()).isZero();
    }

    private CompletableFuture<Void> handOver(Duration limit, boolean urgent) {
        host.start();
        return host.handOver(new Server("b1", "b", "machine", "grpc", "http", "127.0.0.1:1", 0), limit, urgent, () -> {
            transferred.countDown();
            return CompletableFuture.completedFuture(null);
        });
    }

    private static Caller caller(Runnable onCompleted) {
        return Reflection.newProxy(Caller.class, (self, method, arguments) -> {
            if (method.getName().equals("completed")) {
                onCompleted.run();
                return null;
            }
            return method.isDefault() ? InvocationHandler.invokeDefault(self, method, arguments) : null;
        });
    }

    private void put(int writer) {
        Value value = new Value(ByteString.copyFrom(new byte[VALUE_BYTES + writer]), true);
        Caller caller = caller(unanswered::countDown);
        host.submit(
                new PortName("queue", "in"),
                value.size(),
                engine ->
                        engine.open("queue", "in", "w" + writer, false, caller).put(1, value, Session.NO_TIMEOUT));
    }

    private EngineHost hostOfQueue() {
        Connector queue = Treo.compileText("main", "import reo.fifo; main(in, out) { fifo<100>(in, out) }", Map.of());
        Part part = Planner.plan("queue", 1, queue, List.of(), ShardSlot.madeUp(List.of()))
                .parts()
                .getFirst();
        Engine engine = CommittedState.empty(part.shard()).lead(1, EngineHost.nowNanos());
        engine.admin().install(part, List.of(), () -> {});
        return new EngineHost(
                loop,
                part.shard(),
                1,
                engine,
                new TermFacts(ShardFacts.NONE),
                ShardFormat::engineRecord,
                new HeldLog(),
                new Tally());
    }

    private final class HeldLog implements EngineHost.Surroundings {
        @Override
        public Appender group() {
            // The limit leaves out a record's tag.
            return (_, record, completion) -> log.add(new Appended(record.length - 1, completion));
        }

        @Override
        public void send(long term, Turn.Frame frame) {}

        @Override
        public void pass(long term, int toShard, byte[] message) {}

        @Override
        public boolean suspects(int shard) {
            return false;
        }

        @Override
        public void broke(EngineHost host) {}
    }
}
