package dev.tidelock.engine.store;

import static dev.tidelock.engine.store.Spelling.AS_EXPIRY;

import com.google.common.collect.ImmutableBiMap;
import dev.tidelock.engine.store.Effect.OldNote;
import java.io.IOException;
import java.util.Objects;

/** The effects that levels before 3 store as an {@link Effect.Expiry} whose seq no client can have. */
final class OldExpiries {
    // A note's key is its lane, or its client's hash, and then its kind.
    private static final int KINDS = 8;
    private static final int AWAITED = 0;
    private static final int PARKED = 7;
    private static final ImmutableBiMap<OldNote.Kind, Integer> OLD_KINDS = ImmutableBiMap.of(
            OldNote.Kind.TOKEN,
            1,
            OldNote.Kind.TOKEN_EXPIRY,
            2,
            OldNote.Kind.TOKEN_REQUESTS,
            3,
            OldNote.Kind.REDIALLING,
            4);

    private OldExpiries() {}

    /** What was stored under the tag of an expiry. */
    static Effect read(int end, long key, long number) throws IOException {
        if (number > 0) {
            return new Effect.Expiry(end, key, number);
        } else if (number == 0) {
            return new Effect.KeepExpiries(end, (int) key, AS_EXPIRY);
        }
        int lane = (int) (key / KINDS);
        int kind = (int) (key % KINDS);
        if (kind == AWAITED) {
            return new Effect.Awaited(end, lane, ~number, AS_EXPIRY);
        } else if (kind == PARKED) {
            return new Effect.Parked(end, lane, ~number, AS_EXPIRY);
        }
        OldNote.Kind old = OLD_KINDS.inverse().get(kind);
        if (old == null) {
            throw new IOException("no release writes a note of kind " + kind);
        }
        return new OldNote(end, lane, old, ~number);
    }

    static Effect.Expiry of(Effect.KeepExpiries keep) {
        return new Effect.Expiry(keep.end(), keep.count(), 0);
    }

    static Effect.Expiry of(Effect.Note note) {
        return switch (note) {
            case Effect.Awaited awaited -> note(awaited.end(), awaited.lane(), AWAITED, awaited.lastSeq());
            case Effect.Parked parked -> note(parked.end(), parked.clientHash(), PARKED, parked.lastSeq());
            case OldNote old ->
                note(old.end(), old.lane(), Objects.requireNonNull(OLD_KINDS.get(old.kind())), old.value());
        };
    }

    private static Effect.Expiry note(int end, int lane, int kind, long value) {
        return new Effect.Expiry(end, (long) lane * KINDS + kind, ~value);
    }
}
