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
    private record Slot(long ticket, @Nullable Promise promise) {}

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
                send.accept(from, new Revoked(revoke.nonce()));
            }
            case Question question -> question(from, question);
            default -> {}
        }
    }

    private void lodge(String from, Lodge lodge) {
        long ticket = slots.computeIfAbsent(from, _ -> new Slot(random.getAsLong(), null))
                .ticket();
        boolean taken = ticket == lodge.ticket();
        if (taken) {
            slots.put(from, new Slot(ticket, lodge.promise()));
        }
        send.accept(from, new Lodged(lodge.promise().id(), ticket, taken));
    }

    /**
     * A copy that asks has started again. Its second pass, without which it takes no part, ends every promise that it
     * does not go on keeping, and any that is still on its way.
     */
    private void question(String from, Question question) {
        Slot slot = slots.get(from);
        Promise promise = slot == null ? null : slot.promise();
        if (!question.voids()) {
            if (promise != null) {
                send.accept(from, new Vouch(question.nonce(), promise));
            }
        } else if (promise != null && promise.id() == question.keptPromiseId()) {
            slots.put(from, new Slot(random.getAsLong(), promise));
        } else {
            slots.remove(from);
        }
    }

    /** Forgets the promises that do not apply to these members, since they would seem to again after a change back. */
    void keepOnly(Members members) {
        slots.entrySet().removeIf(held -> {
            Promise promise = held.getValue().promise();
            return promise != null && !promise.appliesTo(held.getKey(), members);
        });
    }
}
