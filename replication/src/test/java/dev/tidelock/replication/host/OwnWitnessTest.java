package dev.tidelock.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.raft.Members;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.raft.Position;
import dev.tidelock.replication.raft.Promise;
import dev.tidelock.replication.storage.MachineMemory;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnWitnessTest {
    private static final Promise PROMISE =
            new Promise(7, "a", "b", 3, new Position(3, 9), Members.of(List.of("a", "b", "c")));
    private static final Message QUESTION = new Message.Question(1, false, 0, 0);

    private byte[] kept = {};
    private boolean failing;

    private final MachineMemory memory = new MachineMemory() {
        @Override
        public byte[] recall(String groupId) {
            return kept;
        }

        @Override
        public void keep(String groupId, byte[] bytes) {
            kept = bytes;
        }

        @Override
        public void forget(String groupId) throws IOException {
            if (failing) {
                throw new IOException("read-only");
            }
            kept = new byte[0];
        }
    };

    /** Each message goes to a new process. */
    private Optional<Message> answer(Message message) {
        return new OwnWitness(memory).answer("group", message);
    }

    @BeforeEach
    void lodge() {
        assertThat(answer(new Message.Lodge(0, PROMISE))).contains(new Message.Lodged(7, 0, true));
    }

    @Test
    void itVouchesUntilItHasConfirmedARevocation() {
        assertThat(answer(QUESTION)).contains(new Message.Vouch(1, PROMISE));
        assertThat(answer(new Message.Revoke(2))).contains(new Message.Revoked(2));
        assertThat(answer(QUESTION)).isEmpty();
    }

    @Test
    void itConfirmsNothingThatItCannotForget() {
        failing = true;
        assertThat(answer(new Message.Revoke(2))).isEmpty();
    }

    @Test
    void aPromiseThatWasCutShortIsNone() {
        kept = Arrays.copyOf(kept, kept.length / 2);
        assertThat(answer(QUESTION)).isEmpty();
    }
}
