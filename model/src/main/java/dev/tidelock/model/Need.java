package dev.tidelock.model;

import java.util.Set;

/** What a channel needs of the placement of a region that it has an end in. Each kind of channel says so here, and nowhere else. */
public enum Need {
    /** The region's steps may lack a source, or depend on more than they touch. So one fragment must see it whole. */
    ROOT,

    /** The buffer's own shard decides every step at this end: only it knows whether the item has room, or what came before a cancel. */
    OWN_DECISIONS,

    /** A step may rest on a buffer's being full or empty, so the region has no half of a split buffer, whose view lags. */
    EXACT_CREDIT,

    /** The same, for the buffers that could let one of the rack's items flow and not another. */
    EXACT_CHOICE,

    /** The region runs on the buffer's shard alone, since its search reads the whole table. */
    NO_CUT;

    /** Of a synchronous channel. A buffer has its needs {@linkplain #atEnd by end}. */
    public static Set<Need> of(Primitive channel) {
        return switch (channel) {
            case Primitive.Sync _,
                    Primitive.Stamp _,
                    Primitive.SyncDrain _,
                    Primitive.AsyncDrain _,
                    Primitive.Filter _,
                    Primitive.Transformer _,
                    Primitive.Router _,
                    Primitive.Fifo _,
                    Primitive.Keyed _ -> Set.of();
            case Primitive.Lossy _ -> Set.of(EXACT_CREDIT);
            case Primitive.PriorityMerger _ -> Set.of(ROOT, EXACT_CREDIT);
            case Primitive.SyncSpout _, Primitive.Rules _, Primitive.ResultCheck _ -> Set.of(ROOT);
            case Primitive.InletCheck(Primitive.Keyed buffer, int input) -> atEnd(buffer, input);
        };
    }

    /** Ends are numbered through the inputs and then the outputs. */
    public static Set<Need> atEnd(Primitive.Keyed buffer, int end) {
        int inputs = buffer.inputNames().size();
        Set<Need> forCancels = end < inputs && buffer.cancels() ? Set.of(ROOT, OWN_DECISIONS) : Set.of();
        return switch (buffer) {
            case Primitive.Delay _, Primitive.Log _, Primitive.Mailbox _ -> Set.of();
            case Primitive.Join _ -> end < inputs ? Set.of(ROOT, OWN_DECISIONS) : Set.of();
            case Primitive.Jobs _ -> forCancels;
            case Primitive.Bag _ -> end == inputs ? Set.of(NO_CUT, EXACT_CHOICE) : forCancels;
            case Primitive.Pool _ -> end == inputs ? Set.of(NO_CUT, EXACT_CHOICE) : Set.of(NO_CUT);
        };
    }
}
