package dev.tidelock.replication.raft;

import dev.tidelock.replication.raft.Message.Lodge;
import dev.tidelock.replication.raft.Message.Lodged;
import dev.tidelock.replication.raft.Message.Question;
import dev.tidelock.replication.raft.Message.Revoke;
import dev.tidelock.replication.raft.Message.Revoked;
import dev.tidelock.replication.raft.Message.Vouch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link Promise}s that a partner or a witness holds for one group. They are in memory, since forgetting one is safe. */
public final class Custody {
    /** A promise is taken only if it quotes the ticket, so that a late one cannot return after its slot was cleared. */
    private static final class Slot {
        final long ticket;

        @Nullable
        Promise promise;

        /** The nonce of the one pass of questions that may use it. */
        @Nullable
        Long claimant;

        Slot(long ticket) {
            this.ticket = ticket;
        }
    }

    private final LongSupplier random;
    private final BiConsumer<String, Message> send;
    private final Map<String, Slot> slots = new HashMap<>();

    public Custody(LongSupplier random, BiConsumer<String, Message> send) {
        this.random = random;
        this.send = send;
    }

    public boolean isEmpty() {
        return slots.isEmpty();
    }

    /** Ignores what does not concern it. */
    public void hear(String from, Message message) {
        switch (message) {
            case Lodge lodge -> lodge(from, lodge);
            case Revoke revoke -> {
                slots.remove(from);
                send.accept(from, new Revoked(revoke.promiseId()));
            }
            case Question question -> question(from, question.nonce());
            default -> {}
        }
    }

    private void lodge(String from, Lodge lodge) {
        Slot slot = slots.computeIfAbsent(from, _ -> new Slot(random.getAsLong()));
        boolean taken = slot.ticket == lodge.ticket() && slot.claimant == null;
        if (taken) {
            slot.promise = lodge.promise();
        } else if (slot.claimant != null) {
            slot = new Slot(random.getAsLong());
            slots.put(from, slot);
        }
        send.accept(from, new Lodged(lodge.promise().id(), slot.ticket, taken));
    }

    /** A copy that asks has started again. Its second pass, without which it takes no part, ends the promise. */
    private void question(String from, long nonce) {
        Slot slot = slots.get(from);
        if (slot != null && slot.promise != null && (slot.claimant == null || slot.claimant == nonce)) {
            slot.claimant = nonce;
            send.accept(from, new Vouch(nonce, slot.promise));
        } else {
            slots.remove(from);
        }
    }

    /** A promise says nothing of a group whose members have changed, even if they change back. */
    void keepOnly(Members members) {
        slots.values()
                .removeIf(
                        slot -> slot.promise != null && !slot.promise.members().equals(members));
    }
}
