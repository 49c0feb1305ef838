package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlightTest extends ClientFixture {
    private static final Payload VALUE = Payload.opaque(new byte[16 << 10]);
    private static final int FIRST_PUTS =
            (int) (Flight.FIRST_BYTES / VALUE.bytes().size());
    private static final List<Payload> MANY =
            Stream.generate(() -> VALUE).limit(10L * FIRST_PUTS).toList();
    private static final long FAST_NANOS = 1_000_000;

    private static final Callback DEAF = new Callback() {
        @Override
        public void onOutcome(Outcome outcome) {}

        @Override
        public void onError(long seq, TidelockException error) {}
    };

    private final Flight flight = new Flight();

    @Test
    void theLimitDoublesWhileAnswersArePromptAndHalvesWhileTheyAreLate() {
        roundTrip(FAST_NANOS);
        roundTrip(FAST_NANOS + Flight.QUEUEING_NANOS);
        long peakBytes = flight.limitBytes();
        assertThat(peakBytes).isBetween(4 * Flight.FIRST_BYTES, 5 * Flight.FIRST_BYTES);

        roundTrip(2 * Flight.QUEUEING_NANOS);
        assertThat(flight.limitBytes()).isBetween(peakBytes / 3, peakBytes / 2);
        for (int trips = 0; trips < 10; trips++) {
            roundTrip(2 * Flight.QUEUEING_NANOS);
        }
        assertThat(flight.limitBytes()).isEqualTo(Flight.LEAST_BYTES);
    }

    @Test
    void aFarClusterIsNotTakenForALateOne() {
        roundTrip(5 * Flight.QUEUEING_NANOS);
        roundTrip(5 * Flight.QUEUEING_NANOS);
        assertThat(flight.limitBytes()).isGreaterThanOrEqualTo(4 * Flight.FIRST_BYTES);
    }

    @Test
    void slowVotesAndCommitsDoNotHoldAWriterBackButItsOwnQueueDoes() {
        roundTrip(FAST_NANOS);
        roundTrip(5 * Flight.QUEUEING_NANOS, 0.04);
        long peakBytes = flight.limitBytes();
        assertThat(peakBytes).isBetween(5 * Flight.FIRST_BYTES / 2, 3 * Flight.FIRST_BYTES);

        roundTrip(5 * Flight.QUEUEING_NANOS, 0.5);
        assertThat(flight.limitBytes()).isLessThanOrEqualTo(peakBytes / 2);
    }

    @Test
    void onlySentPutsThatNoStepHasCountAsQueued() {
        Window window = new Window(MANY.size());
        for (int put = 0; put < 10; put++) {
            window.add(VALUE, new Call(DEAF, null, false));
            if (put == 7) {
                assertThat(window.fill(Request.newBuilder(), 0)).isEqualTo(8);
            }
        }

        assertThat(window.shareSentAfter(6)).isEqualTo(0.25);
        assertThat(window.shareSentAfter(8)).isZero();
        assertThat(window.shareSentAfter(0))
                .as("from a server that gives no advice")
                .isOne();
    }

    @Test
    void aLimitThatIsNotUsedDoesNotGrow() {
        flight.sent(VALUE);
        long bytes = flight.bytes();
        flight.settled(VALUE);
        flight.answered(bytes, FAST_NANOS, 1);
        assertThat(flight.limitBytes()).isEqualTo(Flight.FIRST_BYTES);
    }

    @Test
    void unansweredPutsKeepTheRestInTheClientAlsoAcrossAFailover() throws InterruptedException {
        PortWriter writer = connection.writer("wire/in");
        List<CompletableFuture<Outcome>> puts = putAll(writer, MANY);
        awaitPutsSent(FIRST_PUTS);
        cluster.elect(1);
        awaitPutsSent(2 * FIRST_PUTS);

        assertThat(sentRuns()
                        .mapToLong(run -> run.getFirstSeq() + run.getValuesCount() - 1)
                        .max())
                .hasValue(FIRST_PUTS);
        assertThat(writer.isBacklogged()).isTrue();

        PortReader reader = connection.reader("wire/out");
        MANY.forEach(unused -> reader.acknowledge(reader.take().seq()));
        assertAllComplete(puts);
        assertThat(writer.isBacklogged()).isFalse();
    }

    @Test
    void noPutIsHeldBackWhereItCouldBePassed() throws InterruptedException {
        cluster.savesRequests = true;
        var unused = putAll(connection.writer("wire/in"), MANY);
        awaitPutsSent(MANY.size());
    }

    @Test
    void putsThatWereHeldBackAreRefusedByACancelAndByTheirTimeouts() {
        PortWriter writer = connection.writer("wire/in");
        List<CompletableFuture<Outcome>> cancelled = putAll(writer, MANY);
        writer.cancel();
        assertThat(cancelled).allMatch(put -> put.join() instanceof Outcome.Refused);

        List<CompletableFuture<Outcome>> timed = MANY.stream()
                .map(value -> writer.putAsync(value, Duration.ofMillis(300)))
                .toList();
        assertThat(timed).allMatch(put -> put.join() instanceof Outcome.Refused);
    }

    @Test
    void aShardWithNoRoomIsSentOnlyTheFirstPutAgain() throws InterruptedException {
        cluster.rejectPuts(value -> Error.Code.TOO_MANY);
        List<CompletableFuture<Outcome>> puts = putAll(connection.writer("wire/in"), MANY);
        while (sentRuns().filter(run -> run.getFirstSeq() == 1).count() < 5) {
            Thread.sleep(5);
        }
        assertThat(sentRuns().mapToInt(Puts::getValuesCount).sum()).isLessThan(2 * FIRST_PUTS);

        cluster.rejectPuts(value -> null);
        PortReader reader = connection.reader("wire/out");
        MANY.forEach(unused -> reader.acknowledge(reader.take().seq()));
        assertAllComplete(puts);
    }

    @Test
    void aLimitThatWasCutGrowsBackEvenIfAnswersStayLate() {
        roundTrip(FAST_NANOS);
        flight.sent(VALUE);
        long bytes = flight.bytes();
        flight.turnedAway(VALUE);
        flight.answered(bytes, FAST_NANOS, 1);
        assertThat(flight.limitBytes()).isOne();

        for (int trips = 0; trips < 200; trips++) {
            roundTrip(2 * Flight.QUEUEING_NANOS);
        }
        assertThat(flight.limitBytes()).isEqualTo(Flight.LEAST_BYTES);
    }

    private void roundTrip(long waitedNanos) {
        roundTrip(waitedNanos, 1);
    }

    private void roundTrip(long waitedNanos, double queuedShare) {
        while (!flight.isFull()) {
            flight.sent(VALUE);
        }
        long bytes = flight.bytes();
        while (flight.bytes() > 0) {
            flight.settled(VALUE);
        }
        flight.answered(bytes, waitedNanos, queuedShare);
    }

    private Stream<Puts> sentRuns() {
        return cluster.requests().stream().flatMap(request -> request.getPutsList().stream());
    }

    private void awaitPutsSent(int count) throws InterruptedException {
        while (sentRuns().mapToInt(Puts::getValuesCount).sum() < count) {
            Thread.sleep(5);
        }
    }
}
