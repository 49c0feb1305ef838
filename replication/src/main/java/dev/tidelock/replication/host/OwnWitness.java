package dev.tidelock.replication.host;

import dev.tidelock.replication.raft.Envelope;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.storage.MachineMemory;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy's own machine as the witness of its promise. It vouches after a crash of the process only, but it can always
 * free the copy. It needs no tickets, since it hears each message at once.
 */
final class OwnWitness {
    private static final Logger LOG = LoggerFactory.getLogger(OwnWitness.class);

    private final MachineMemory memory;

    OwnWitness(MachineMemory memory) {
        this.memory = memory;
    }

    /** If the memory fails it is silent, like a witness that is cut off. */
    Optional<Message> answer(String groupId, Message message) {
        try {
            return switch (message) {
                case Message.Lodge lodge -> {
                    keep(groupId, new Envelope(groupId, lodge).encode().toByteArray());
                    yield Optional.of(new Message.Lodged(lodge.promise().id(), lodge.ticket(), true));
                }
                case Message.Revoke revoke -> {
                    memory.forget(groupId);
                    yield Optional.of(new Message.Revoked(revoke.nonce()));
                }
                case Message.Question question ->
                    recall(groupId).map(lodge -> new Message.Vouch(question.nonce(), lodge.promise()));
                default -> Optional.empty();
            };
        } catch (IOException e) {
            LOG.debug("Cannot keep the promise of {} in this machine's memory: {}", groupId, e.toString());
            return Optional.empty();
        }
    }

    /** For a copy that will make no use of it. */
    void drop(String groupId) {
        var _ = answer(groupId, new Message.Revoke(0));
    }

    /** A promise is lodged again and again, and a crash while it is being written would lose it. */
    private void keep(String groupId, byte[] bytes) throws IOException {
        if (!Arrays.equals(bytes, memory.recall(groupId))) {
            memory.keep(groupId, bytes);
        }
    }

    private Optional<Message.Lodge> recall(String groupId) throws IOException {
        byte[] bytes = memory.recall(groupId);
        try {
            return bytes.length > 0 && Envelope.decode(bytes).message() instanceof Message.Lodge lodge
                    ? Optional.of(lodge)
                    : Optional.empty();
        } catch (RuntimeException e) {
            throw new IOException("it holds no promise of this release", e);
        }
    }
}
