package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of the engine's limits, just inside and just past it. One object stands for all large items, to save memory. */
class LimitsTest {
    private static final int MEBIBYTE = 1 << 20;
    private static final Value LARGE = bytes(MEBIBYTE);
    private static final String PIPE = "(in, out) { sync(in, out) }";

    @Test
    void manyBlockedPortsShareOneLimitAndLeaveRoomForTheirPartner() {
        Lockstep cluster =
                new Lockstep("(in[1..16], approval) { for k = 1..16 { sync(in[k], m) } syncdrain(m, approval) }", "");
        List<Service> writers = IntStream.range(0, 160)
                .mapToObj(writer -> cluster.open("in[" + (1 + writer % 16) + "]", "writer" + writer))
                .toList();
        writers.forEach(writer -> writer.put(LARGE));
        assertThat(writers.stream().filter(writer -> writer.hears().isEmpty()).count())
                .isEqualTo(2 * Limits.WAITING_BYTES / MEBIBYTE);

        Service approver = cluster.open("approval");
        approver.putAll(List.of(LARGE, LARGE));
        assertThat(approver.hears()).containsExactly("1 completed", "2 completed");
    }

    @Test
    void aValue() {
        Lockstep cluster = new Lockstep(PIPE, "in=0 out=1");
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        out.take();
        in.session.put(1, bytes(Limits.VALUE_BYTES + 1), Session.NO_TIMEOUT);
        in.put(bytes(Limits.VALUE_BYTES));
        assertThat(in.hears()).containsExactly("1 TOO_LARGE", "1 completed");
        assertThat(out.taken).containsExactly(bytes(Limits.VALUE_BYTES));
    }

    @Test
    void operationsPastDone() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service out = cluster.open("out");
        int limit = Limits.OPERATIONS_PER_CLIENT;
        IntStream.rangeClosed(0, limit).forEach(_ -> out.take());
        out.session.take(Long.MAX_VALUE, Session.NO_TIMEOUT);
        assertThat(out.hears()).containsExactly((limit + 1) + " TOO_MANY", Long.MAX_VALUE + " TOO_MANY");

        cluster.open("in").put(Service.item(1));
        assertThat(out.hears()).containsExactly("1 completed");
        out.session.done(1);
        out.session.take(limit + 1, Session.NO_TIMEOUT);
        assertThat(out.hears()).isEmpty();
    }

    @Test
    void aDoneThatComesWithTheWrongOperationErasesNothing() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service out = cluster.open("out");
        out.take();
        cluster.open("in").put(Service.item(1));
        assertThat(out.hears()).containsExactly("1 completed");
        out.session.doneBefore(Operation.PUT, 1);
        out.session.recall(1);
        assertThat(out.hears()).containsExactly("1 completed");
    }

    @Test
    void aSingleRequestThatIsRejectedErasesNothing() {
        Lockstep cluster = new Lockstep("(in, out) { fifo<2>(in, out) }", "");
        Service in = cluster.open("in");
        LongStream.rangeClosed(1, 3).forEach(seq -> in.put(Service.item(seq)));
        cluster.run(10);
        long pastWindow = Limits.OPERATIONS_PER_CLIENT + 2;

        assertThat(putWithDone(cluster, 2, LARGE)).contains("2 CONFLICT");
        assertThat(putWithDone(cluster, 3, LARGE)).contains("3 CONFLICT");
        assertThat(putWithDone(cluster, pastWindow, LARGE)).contains(pastWindow + " TOO_MANY");
        assertThat(cluster.open("in").hears()).containsExactly("opened at 3 after done 0");

        assertThat(putWithDone(cluster, pastWindow - 1, LARGE)).noneMatch(word -> word.contains("TOO_MANY"));
        assertThat(cluster.open("in").hears()).containsExactly("opened at 3 after done 1");
    }

    private static List<String> putWithDone(Lockstep cluster, long seq, Value value) {
        Service forwarder = cluster.open("in");
        forwarder.session.identify(seq);
        forwarder.session.doneBefore(Operation.PUT, 1);
        forwarder.session.put(seq, value, Session.NO_TIMEOUT);
        return forwarder.hears();
    }

    @Test
    void blockedWritersLeaveRoomForThePutThatTheyWaitFor() {
        Lockstep cluster = new Lockstep("(in, approval) { syncdrain(in, approval) }", "");
        for (long writer = 0; writer < 2L * Limits.WAITING_BYTES / MEBIBYTE; writer++) {
            cluster.open("in", "writer" + writer).put(LARGE);
        }
        Service approver = cluster.open("approval");
        approver.put(LARGE);
        assertThat(approver.hears()).containsExactly("1 completed");
    }

    @Test
    void waitingBytesLeaveRoomForAnotherClientsFirstPut() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service in = cluster.open("in");
        long fitting = Limits.WAITING_BYTES / MEBIBYTE;
        LongStream.rangeClosed(0, fitting).forEach(_ -> in.put(LARGE));
        assertThat(in.hears()).containsExactly((fitting + 1) + " TOO_MANY");

        Service other = cluster.open("in", "other");
        other.put(LARGE);
        other.put(LARGE);
        assertThat(other.hears()).containsExactly("2 TOO_MANY");

        in.session.close();
        other.session.put(2, LARGE, Session.NO_TIMEOUT);
        assertThat(other.hears()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 out=1"})
    void aReaderThatNeverSaysDoneIsHeldBackAlone(String placement) {
        Lockstep cluster = new Lockstep(PIPE, placement);
        Service in = cluster.open("in");
        Service hoarder = cluster.open("out", "hoarder");
        IntStream.range(0, 200).forEach(_ -> hoarder.take());
        cluster.run(1000, () -> in.keepOpen(1, LARGE));
        long kept = hoarder.completions();
        assertThat(kept).isEqualTo(Limits.KEPT_BYTES / MEBIBYTE + 1);

        Service other = cluster.open("out", "other");
        other.take();
        assertThat(other.hears()).containsExactly("1 completed");
        hoarder.session.done(kept);
        cluster.run(100, () -> in.keepOpen(1, LARGE));
        assertThat((long) hoarder.completions()).isGreaterThan(kept);
    }

    @Test
    void manyReadersThatNeverSayDoneShareOneLimit() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service in = cluster.open("in");
        List<Service> hoarders = IntStream.range(0, 8)
                .mapToObj(number -> cluster.open("out", "hoarder-" + number))
                .toList();
        hoarders.forEach(hoarder -> IntStream.range(0, 100).forEach(_ -> hoarder.take()));
        cluster.run(500, () -> in.keepOpen(16, LARGE));
        long limit = Limits.CONNECTOR_KEPT_BYTES / MEBIBYTE;
        assertThat((long) in.completions()).isBetween(limit, limit + hoarders.size());

        Service modest = cluster.open("out", "modest");
        modest.take();
        assertThat(modest.hears()).containsExactly("1 completed");
    }

    @Test
    void clientsOfAPort() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service first = cluster.open("in", "client-0");
        IntStream.range(1, Limits.CLIENTS_PER_PORT).forEach(number -> cluster.open("in", "client-" + number));
        assertThat(cluster.open("in", "late").hears()).containsExactly("TOO_MANY");
        assertThat(cluster.open("in", "client-1").hears()).isEmpty();

        first.session.forget();
        assertThat(cluster.open("in", "late").hears()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 out=1"})
    void bytesInABufferHoldWritersBackThoughPlacesAreFree(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { fifo<1000>(in, out) }", placement);
        Service in = cluster.open("in");
        cluster.run(2000, () -> in.keepOpen(1, LARGE));
        long limit = Limits.BUFFER_BYTES / MEBIBYTE;
        long accepted = in.completions();
        // Each half of a split buffer has the limit to itself.
        assertThat(accepted).isBetween(limit, placement.isEmpty() ? limit + 1 : 2 * limit + 2);

        Service out = cluster.open("out");
        cluster.run(200, () -> {
            out.keepOpen(1);
            in.keepOpen(1, LARGE);
        });
        assertThat((long) in.completions()).isGreaterThan(accepted);
    }

    @Test
    void aShardsBudgetHoldsBackThoseWhoHoardAndNobodyElse() {
        Lockstep cluster = new Lockstep("(in, out, a, b, c, d) { fifo<1000>(in, out) sync(a, b) fifo<4>(c, d) }", "");
        cluster.hostOf("in").engine.admin().limitMemory(Loads.LIMIT, 0);
        Service in = cluster.open("in");
        cluster.run(1000, () -> in.keepOpen(1, LARGE));
        assertThat(in.completions()).isBetween(10, 11);

        Service writer = cluster.open("a");
        Service hoarder = cluster.open("b");
        Service modestWriter = cluster.open("c");
        Service modestReader = cluster.open("d");
        IntStream.range(0, 8).forEach(_ -> hoarder.take());
        cluster.run(1000, () -> {
            writer.keepOpen(1, LARGE);
            modestWriter.keepOpen(1);
            modestReader.keepOpen(1);
        });
        assertThat(hoarder.completions()).isBetween(1, 4);
        assertThat(modestReader.completions()).isGreaterThan(50);

        Service out = cluster.open("out");
        cluster.run(1000, () -> {
            out.keepOpen(1);
            in.keepOpen(1, LARGE);
        });
        assertThat(in.completions()).isGreaterThan(50);
    }

    private static Value bytes(int size) {
        return new Value(ByteString.copyFrom(new byte[size]), true);
    }
}
