package dev.tidelock.engine.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The {@link Effect.Note}s of one port, with 0 for each that it lacks. */
public final class StoredNotes {
    private record OldKey(int lane, Effect.OldNote.Kind kind) {}

    private final Map<Integer, Effect.Awaited> awaited = new LinkedHashMap<>(0);
    private final Map<Integer, Effect.Parked> parked = new LinkedHashMap<>(0);
    private final Map<OldKey, Effect.OldNote> old = new LinkedHashMap<>(0);

    public long awaited(int lane) {
        Effect.Awaited note = awaited.isEmpty() ? null : awaited.get(lane);
        return note == null ? 0 : note.lastSeq();
    }

    public long parked(int clientHash) {
        Effect.Parked note = parked.get(clientHash);
        return note == null ? 0 : note.lastSeq();
    }

    public List<Integer> parkedClients() {
        return List.copyOf(parked.keySet());
    }

    public long old(int lane, Effect.OldNote.Kind kind) {
        Effect.OldNote note = old.get(new OldKey(lane, kind));
        return note == null ? 0 : note.value();
    }

    public int size() {
        return awaited.size() + parked.size() + old.size();
    }

    void set(Effect.Awaited note) {
        awaited.compute(note.lane(), (_, _) -> note.lastSeq() == 0 ? null : note);
    }

    void set(Effect.Parked note) {
        parked.compute(note.clientHash(), (_, _) -> note.lastSeq() == 0 ? null : note);
    }

    void set(Effect.OldNote note) {
        old.compute(new OldKey(note.lane(), note.kind()), (_, _) -> note.value() == 0 ? null : note);
    }

    void forget(int lane) {
        awaited.remove(lane);
        for (Effect.OldNote.Kind kind : Effect.OldNote.Kind.values()) {
            old.remove(new OldKey(lane, kind));
        }
    }

    void describe(Consumer<Effect> out) {
        awaited.values().forEach(out);
        parked.values().forEach(out);
        old.values().forEach(out);
    }
}
