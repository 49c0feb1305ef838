package dev.tidelock.sim.cluster;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Stage;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Names the moments of the protocol as they show from outside an engine: who hears, sends or saves what. */
final class Moments {
    /** A kind of message, with the roles at the two ends of its way. */
    private enum Talk {
        PREPARE("coordinator", "participant"),
        VOTE("participant", "coordinator"),
        LOOK("coordinator", "participant"),
        COMMIT("coordinator", "participant"),
        ABORT("coordinator", "participant"),
        ACKNOWLEDGEMENT("participant", "coordinator"),
        QUESTION("participant", "coordinator"),
        EARLY_VOTE("participant", "coordinator"),
        RECOVERY("participant", "coordinator"),
        COPIES("coordinator", "participant"),
        ITEMS("writing half", "reading half"),
        CREDIT("reading half", "writing half"),
        TRANSFER("source", "target"),
        START("source", "target"),
        RECEIPT("target", "source"),
        RUNNING("target", "source"),
        BALLOT("participant", "coordinator"),
        BALLOTS_CLOSED("coordinator", "participant");

        private final String author;
        private final String addressee;

        Talk(String author, String addressee) {
            this.author = author;
            this.addressee = addressee;
        }

        String moment(boolean sending, boolean relaying) {
            String role = sending ? author : addressee;
            return (relaying ? "relay" : role) + (sending ? " has sent " : " is about to hear ") + name();
        }
    }

    /** What has become of a record when its leader falls. */
    enum Fate {
        LOST,
        SAVED_UNHEARD,
        SAVED;

        String moment(String writing) {
            return writing + " is " + name();
        }
    }

    private static final Map<Class<?>, String> WRITINGS = Map.ofEntries(
            Map.entry(Effect.Prepare.class, "participant's share"),
            Map.entry(Effect.Resolve.class, "participant's resolution"),
            Map.entry(Effect.Commit.class, "coordinator's commit"),
            Map.entry(Effect.Pledge.class, "participant's pledge"),
            Map.entry(Effect.Unpledge.class, "participant's end of a pledge"),
            Map.entry(Effect.Settle.class, "coordinator's settlement"),
            Map.entry(Effect.Await.class, "saved request"),
            Map.entry(Effect.Withdraw.class, "withdrawal"),
            Map.entry(Effect.Use.class, "own step"),
            Map.entry(Effect.Run.class, "own step"),
            Map.entry(Effect.Append.class, "reading half's item"),
            Map.entry(Effect.Delivered.class, "writing half's release"));

    private static final String SEAL = "source's seal";
    private static final String START = "part's start";

    private Moments() {}

    /** Only a stream that lasts has these. */
    static List<String> ofBallots() {
        return Stream.of(Talk.BALLOT, Talk.BALLOTS_CLOSED)
                .flatMap(talk -> Stream.of(talk.moment(true, false), talk.moment(false, false)))
                .toList();
    }

    /** Without those {@linkplain #ofBallots of ballots}. */
    static Set<String> all() {
        Set<String> all = new TreeSet<>();
        for (Talk talk : EnumSet.range(Talk.PREPARE, Talk.RUNNING)) {
            for (boolean sending : List.of(true, false)) {
                all.add(talk.moment(sending, false));
                all.add(talk.moment(sending, talk.compareTo(Talk.ITEMS) < 0));
            }
        }
        for (Fate fate : Fate.values()) {
            WRITINGS.values().forEach(writing -> all.add(fate.moment(writing)));
            all.add(fate.moment(SEAL));
            all.add(fate.moment(START));
        }
        return all;
    }

    static Set<String> ofRecord(ByteString record, Fate fate) {
        Set<String> moments = new TreeSet<>();
        RecordReader.scan(record, effect -> writing(effect).ifPresent(writing -> moments.add(fate.moment(writing))));
        return moments;
    }

    static Set<String> ofFrame(int shard, ByteString frame, boolean sending) {
        Set<String> moments = new TreeSet<>();
        for (Messages.Message message : Links.read(frame).getMessagesList()) {
            Messages.Stay own = sending ? message.getSender() : message.getReceiver();
            int origin = own.getMoves() == 0 ? shard : own.getOrigin();
            BiConsumer<Talk, List<Integer>> note = (talk, route) ->
                    moments.add(talk.moment(sending, origin != (sending ? route.getFirst() : route.getLast())));
            switch (message.getBodyCase()) {
                case PREPARE ->
                    message.getPrepare()
                            .getSharesList()
                            .forEach(share -> note.accept(Talk.PREPARE, share.getRouteList()));
                case NOTICE ->
                    note.accept(talk(message.getNotice()), message.getNotice().getRouteList());
                case ITEMS -> note.accept(Talk.ITEMS, List.of(origin));
                case CREDIT -> note.accept(Talk.CREDIT, List.of(origin));
                case TRANSFER ->
                    note.accept(message.getTransfer().getLast() ? Talk.START : Talk.TRANSFER, List.of(origin));
                case RECEIPT ->
                    note.accept(message.getReceipt().getRunning() ? Talk.RUNNING : Talk.RECEIPT, List.of(origin));
                default -> {}
            }
        }
        return moments;
    }

    private static Optional<String> writing(Effect effect) {
        return Optional.ofNullable(
                switch (effect) {
                    case Effect.Enter(Stage stage) when stage == Stage.LEFT -> SEAL;
                    case Effect.Enter(Stage stage) when stage == Stage.RUNNING -> START;
                    default -> WRITINGS.get(effect.getClass());
                });
    }

    private static Talk talk(Messages.Notice notice) {
        if (notice.getKind() == Messages.Notice.Kind.DECISION) {
            return notice.getPrefix() > 0 ? Talk.COMMIT : Talk.ABORT;
        }
        if (notice.getKind() == Messages.Notice.Kind.VOTE && notice.getParticipantTerm() > 0) {
            return Talk.EARLY_VOTE;
        }
        return notice.getKind() == Messages.Notice.Kind.TAKEOVER
                ? Talk.ABORT
                : Talk.valueOf(notice.getKind().name());
    }
}
