package dev.tidelock.cluster.shard.forward;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.engine.Turn;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Messenger;
import dev.tidelock.net.Transport;
import dev.tidelock.replication.Appender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A coordinator with two followers and two participants. A server's site is the last letter of its id. */
class ForwardingTest {
    private static final String LEADER = "leader-a";
    private static final List<String> FOLLOWERS = List.of("follower-b", "follower-c");
    private static final String ROUTE = "participant-b>follower-b";
    private static final int SHARD = 1;
    private static final long TERM = 7;
    private static final int RECORDS = Transport.APPLICATION_CHANNELS;
    private static final int ITEMS = 20;
    private static final int ITEM_BYTES = 512;
    private static final int ROUND_MILLIS = 10;

    private final StepNetwork network = new StepNetwork();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Node> nodes = new HashMap<>();
    private final List<ByteString> appended = new ArrayList<>();
    private List<String> participants = List.of("participant-c", "participant-b");
    private List<String> sentRecords = FOLLOWERS;
    private Catalog catalog = catalog(Levels.FOURTH);
    private long rounds;

    private final class Node {
        final Messenger messenger;
        final Forwarding forwarding;
        final Messenger records;
        final List<ByteString> received = new ArrayList<>();
        long bytesPerSecond;

        Node(String id, long busyBytesPerSecond) {
            messenger = network.join(id);
            bytesPerSecond = id.equals(LEADER) ? 1_000 : 0;
            forwarding = new Forwarding(messenger, () -> catalog, () -> bytesPerSecond, _ -> {}, busyBytesPerSecond);
            records = forwarding.forRecords();
            records.onMessage(RECORDS, (_, message) -> received.add(ByteString.copyFrom(message)));
            messenger.onMessage(Channels.FRAMES, (from, message) -> {
                if (message[0] != 0) {
                    var _ = forwarding.runErrand(from, SHARD, TERM, message, 1);
                }
            });
        }
    }

    private record Committing(ByteString record, List<Quotes> quotes) implements Turn {
        @Override
        public List<Frame> frames() {
            return List.of();
        }

        @Override
        public byte[] recordBehind(byte tag) {
            return ByteString.copyFrom(new byte[] {tag}).concat(record).toByteArray();
        }

        @Override
        public Turn recordOnly() {
            return this;
        }

        @Override
        public void onCommit() {}
    }

    ForwardingTest() {
        catalog.memberIds().forEach(id -> nodes.put(id, new Node(id, 0)));
    }

    @Test
    void theCoordinatorSendsEachItemTwiceInPlaceOfFourTimes() {
        assertThat(copiesSent()).isCloseTo(2, within(0.15));

        assertThat(copiesSentBy("participant-b")).isCloseTo(1, within(0.05));
        assertThat(copiesSentBy("participant-c")).isCloseTo(1, within(0.05));
        assertAllArrived();
    }

    @Test
    void participantsThatAreFollowersGetEachItemOnce() {
        participants = FOLLOWERS.reversed();

        assertThat(copiesSent()).isCloseTo(2, within(0.15));

        assertThat(copiesSentBy("follower-b") + copiesSentBy("follower-c")).isLessThan(0.01);
        assertAllArrived();
    }

    @Test
    void oneParticipantServesOneFollower() {
        participants = List.of("participant-c");

        assertThat(copiesSent()).isCloseTo(2, within(0.15));
        assertAllArrived();
    }

    @Test
    void onlyAServerThatSendsMuchCargoGivesErrands() {
        long toOneParticipant = ITEMS * ITEM_BYTES * 1000 / ROUND_MILLIS;
        nodes.put(LEADER, new Node(LEADER, toOneParticipant * 3 / 2));
        participants = List.of("participant-b");
        stream(2 * roundsIn(Dispatcher.PERIOD_NANOS));
        assertThat(network.sentBytes).containsOnlyKeys(LEADER);

        participants = List.of("participant-b", "participant-c");
        stream(2 * roundsIn(Dispatcher.PERIOD_NANOS));

        assertThat(copiesSent()).isCloseTo(2, within(0.15));
    }

    @Test
    void nothingIsForwardedBeforeTheFourthLevel() {
        catalog = catalog(Levels.TYPED);

        assertThat(copiesSent()).isGreaterThan(4);
        assertThat(network.sentBytes).containsOnlyKeys(LEADER);
    }

    @Test
    void aParticipantThatSendsMoreThanTheCoordinatorStopsForwarding() {
        stream(5);
        node("participant-b").bytesPerSecond = node(LEADER).bytesPerSecond + 1;
        stream(roundsIn(Routes.OPEN_NANOS));

        assertThat(copiesSent()).isCloseTo(3, within(0.15));
        assertAllArrived();
    }

    @Test
    void aRouteThatNeverWorkedDelaysNoRecord() {
        network.blocked.add(ROUTE);

        assertThat(copiesSent()).isCloseTo(3, within(0.15));
        assertAllArrived();
    }

    @Test
    void recordsWaitInOrderForALateCargo() {
        stream(5);
        network.blocked.add(ROUTE);
        stream(10);
        append(List.of(), ByteString.copyFromUtf8("a record with no cargo"));
        assertThat(node("follower-b").received).hasSize(5);

        network.blocked.clear();
        network.run(1);

        assertAllArrived();
    }

    @Test
    void aLostCargoLosesItsRecordAndTheRouteRestsForAWhile() {
        stream(5);
        network.blocked.add(ROUTE);
        stream(1);
        network.dropBlocked();
        network.blocked.clear();
        stream(roundsIn(Restorer.PATIENCE_NANOS) + 1);

        appended.remove(5);
        assertThat(node("follower-b").received).isEqualTo(appended);
        assertThat(node("follower-b").forwarding.misses.sum()).isEqualTo(1);
        assertThat(copiesSent()).isCloseTo(3, within(0.15));
        stream(roundsIn(Routes.FIRST_REST_NANOS));
        assertThat(copiesSent()).isCloseTo(2, within(0.15));
    }

    @Test
    void aBrokenRouteHoldsAFollowerUpOnlyOnce() {
        stream(5);
        network.blocked.add(ROUTE);
        stream(roundsIn(Restorer.PATIENCE_NANOS) + 2);

        assertThat(node("follower-b").received.getLast()).isEqualTo(appended.getLast());
        assertThat(node("follower-c").received).isEqualTo(appended);
    }

    @Test
    void aFollowerThatIsBehindIsForwardedNothing() {
        stream(5);
        sentRecords = List.of("follower-c");
        stream(1);
        sentRecords = FOLLOWERS;

        assertThat(copiesSent()).isCloseTo(3, within(0.15));
        assertThat(copiesSentBy("participant-b")).isZero();
    }

    @Test
    void aRoundThatOutlastsItsKeptCargoIsSentInFull() {
        stream(5);
        ByteString cargo = randomBytes(ITEMS * ITEM_BYTES);
        prepare(cargo);
        network.run(TimeUnit.NANOSECONDS.toMillis(Restorer.KEPT_NANOS));
        commit(cargo);

        assertAllArrived();
    }

    @Test
    void aRecordIsNeverMadeOfTheWrongCargo() {
        stream(5);
        ByteString cargo = randomBytes(ITEMS * ITEM_BYTES);
        prepare(randomBytes(cargo.size()));
        commit(cargo);

        assertThat(node("follower-b").received).isEqualTo(appended.subList(0, 5));
    }

    private static Catalog catalog(int level) {
        return Catalogs.edited(Catalog.EMPTY, edit -> {
            for (String id : List.of(LEADER, "follower-b", "follower-c", "participant-b", "participant-c")) {
                var server = new Server(id, id.substring(id.length() - 1), id, "", "", "", 0);
                edit.put(new Enrolment(server, Enrolment.State.ACTIVE, "0.7.0"));
            }
            edit.put(Shard.of(SHARD, "a", false, LEADER, List.of(LEADER, "follower-b", "follower-c")));
            edit.raiseLevel(level);
        });
    }

    private static long roundsIn(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(nanos) / ROUND_MILLIS;
    }

    private Node node(String id) {
        return requireNonNull(nodes.get(id));
    }

    private void assertAllArrived() {
        FOLLOWERS.forEach(follower -> assertThat(node(follower).received).isEqualTo(appended));
    }

    /** By the leader, in ten rounds that come after a first probe. */
    private double copiesSent() {
        stream(1);
        network.sentBytes.clear();
        stream(10);
        return copiesSentBy(LEADER);
    }

    private double copiesSentBy(String server) {
        return network.sentBytes.getOrDefault(server, 0L) / (10.0 * ITEMS * ITEM_BYTES);
    }

    private void stream(long count) {
        for (long round = 0; round < count; round++) {
            ByteString cargo = randomBytes(ITEMS * ITEM_BYTES);
            prepare(cargo);
            commit(cargo);
        }
    }

    private void prepare(ByteString cargo) {
        rounds++;
        for (String participant : participants) {
            ByteString before = randomBytes(random.nextInt(50));
            var frame = new Turn.Frame(
                    SHARD + 1, before.concat(cargo), List.of(new Turn.Cargo(rounds, before.size(), cargo.size())));
            ByteString errand = node(LEADER).forwarding.errandFor(participant, SHARD, TERM, frame);
            ByteString flag = ByteString.copyFrom(new byte[] {(byte) (errand.isEmpty() ? 0 : 1)});
            node(LEADER)
                    .messenger
                    .send(participant, Channels.FRAMES, flag.concat(errand).concat(frame.bytes()));
        }
        network.run(ROUND_MILLIS / 2);
    }

    private void commit(ByteString cargo) {
        ByteString record = ByteString.EMPTY;
        ImmutableIntArray.Builder places = ImmutableIntArray.builder();
        for (int offset = 0; offset < cargo.size(); offset += ITEM_BYTES) {
            record = record.concat(randomBytes(random.nextInt(4)));
            places.add(record.size()).add(offset).add(ITEM_BYTES);
            record = record.concat(cargo.substring(offset, offset + ITEM_BYTES));
        }
        append(List.of(new Turn.Quotes(rounds, places.build())), record.concat(randomBytes(random.nextInt(2))));
    }

    private void append(List<Turn.Quotes> quotes, ByteString record) {
        Appender log = (_, bytes, completion) -> {
            ByteString message = ByteString.copyFrom(new byte[130]).concat(UnsafeByteOperations.unsafeWrap(bytes));
            appended.add(message);
            sentRecords.forEach(follower -> node(LEADER).records.send(follower, RECORDS, message));
            network.run(ROUND_MILLIS / 2);
            completion.completed(true);
        };
        Turn turn = new Committing(record, quotes);
        node(LEADER).forwarding.logFor(log, SHARD, turn).append(TERM, turn.recordBehind((byte) 1), _ -> {});
    }

    private ByteString randomBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
