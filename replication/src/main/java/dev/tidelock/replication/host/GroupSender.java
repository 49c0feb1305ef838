package dev.tidelock.replication.host;

import dev.tidelock.net.Messenger;
import dev.tidelock.net.Transport;
import dev.tidelock.replication.raft.Envelope;
import dev.tidelock.replication.raft.Message;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends one group's messages, each on the channel that suits it. */
final class GroupSender {
    /** Votes, questions and replies to appends, which must not queue behind records. */
    private static final int CONTROL_CHANNEL = Transport.APPLICATION_CHANNELS;

    private static final int SNAPSHOT_CHANNEL = CONTROL_CHANNEL + 1;

    /** A server's groups take these in turn, so that one group's huge record does not hold up another's. */
    private static final int FIRST_RECORD_CHANNEL = SNAPSHOT_CHANNEL + 1;

    private static final int RECORD_CHANNELS = 64;

    final String groupId;
    private final Messenger messenger;
    private final int recordChannel;
    private final Consumer<Message> ownWitness;

    /** @param ownWitness gets what is sent to this server itself */
    GroupSender(Messenger messenger, String groupId, int groupNumber, Consumer<Message> ownWitness) {
        this.ownWitness = ownWitness;
        this.messenger = messenger;
        this.groupId = groupId;
        recordChannel = FIRST_RECORD_CHANNEL + Math.floorMod(groupNumber, RECORD_CHANNELS);
    }

    static IntStream channels() {
        return IntStream.range(CONTROL_CHANNEL, FIRST_RECORD_CHANNEL + RECORD_CHANNELS);
    }

    void send(String to, Message message) {
        if (to.equals(messenger.serverId())) {
            ownWitness.accept(message);
            return;
        }
        int channel = switch (message) {
            case Message.Append _, Message.Offer _, Message.Resign _ -> recordChannel;
            case Message.Transfer _ -> SNAPSHOT_CHANNEL;
            default -> CONTROL_CHANNEL;
        };
        messenger.send(to, channel, new Envelope(groupId, message).encode());
    }

    /** Answers a message that no Raft is there to hear. */
    void decline(String from, Message message, String reason) {
        if (message.awaitsReply()) {
            long nonce = message instanceof Message.Question question ? question.nonce() : 0;
            send(from, new Message.Absent(nonce, reason));
        }
    }
}
