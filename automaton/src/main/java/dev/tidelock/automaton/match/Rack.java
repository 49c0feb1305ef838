package dev.tidelock.automaton.match;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** The items of a bag or pool, as a search looks them up. A pool's are indexed by their {@linkplain Fit.Mark marks}, and a bag's by whether they sleep. */
public final class Rack {
    /** One item. It is compared by identity. */
    public static final class Held {
        /** Older items have lower ones. */
        public final long number;

        public final Value item;
        private final long key;

        private Held(long number, Value item, long key) {
            this.number = number;
            this.item = item;
            this.key = key;
        }
    }

    /** Before all numbers. */
    public static final long START = Long.MIN_VALUE;

    /** The mark of an item on which {@code fits} fails whatever asks. They come first. */
    private static final Fit.Mark UNFIT = new Fit.Mark(Long.MIN_VALUE, Double.NEGATIVE_INFINITY);

    private static final Fit.Mark AWAKE = new Fit.Mark(0, 1);
    private static final Fit.Mark ASLEEP = new Fit.Mark(0, 0);

    private final @Nullable Fit fit;
    private final LevelTree<Held> items;
    private long changes;
    private @Nullable KnownMisfits misfits;

    /** For a bag or a pool. */
    public Rack(Primitive.Keyed rack) {
        this(rack instanceof Primitive.Pool pool ? Fit.ofPool(pool.fits()) : null, new LevelTree<>(), 0);
    }

    private Rack(@Nullable Fit fit, LevelTree<Held> items, long changes) {
        this.fit = fit;
        this.items = items;
        this.changes = changes;
    }

    /** A copy that another thread may read. It takes constant time. */
    public Rack snapshot() {
        Rack copy = new Rack(fit, items.snapshot(), changes);
        copy.misfits = misfits;
        return copy;
    }

    public void setMisfits(@Nullable KnownMisfits known) {
        misfits = known;
    }

    /** No item of this pool up to that number fits the asking one. It is {@link #START} if nothing is known. */
    public long lastKnownMisfit(Value asking) {
        return misfits != null && misfits.has(asking) ? misfits.belowNumber() - 1 : START;
    }

    /** How many items have come or gone. */
    public long changes() {
        return changes;
    }

    public boolean isEmpty() {
        return items.isEmpty();
    }

    public Held add(long number, Value item) {
        Fit.Mark mark = mark(item);
        Held held = new Held(number, item, mark.key());
        items.add(held.key, number, mark.level(), held);
        changes++;
        return held;
    }

    public void remove(Held held) {
        items.remove(held.key, held.number);
        changes++;
    }

    public boolean contains(Held held) {
        return held.equals(items.first(held.key, held.number - 1, Double.NEGATIVE_INFINITY));
    }

    /** A bag's item with that number. */
    public @Nullable Held numbered(long number) {
        Held held = first(ASLEEP, number - 1);
        return held != null && held.number == number ? held : null;
    }

    /** Only for a bag. */
    public void setAsleep(Held held, boolean asleep) {
        items.remove(held.key, held.number);
        items.add(held.key, held.number, (asleep ? ASLEEP : AWAKE).level(), held);
    }

    /** The next in no particular order, which in a bag is that of age. Null stands before the first and after the last. */
    public @Nullable Held after(@Nullable Held held) {
        return held == null ? items.after(Long.MIN_VALUE, START) : items.after(held.key, held.number);
    }

    /** A bag's oldest item above that number that does not sleep. */
    public @Nullable Held firstAwake(long aboveNumber) {
        return first(AWAKE, aboveNumber);
    }

    /** A pool's oldest item above that number that may fit an asking item with this mark. */
    public @Nullable Held first(Fit.Mark asking, long aboveNumber) {
        return items.first(asking.key(), aboveNumber, asking.level());
    }

    private Fit.Mark mark(Value item) {
        try {
            return fit == null ? AWAKE : fit.markOffered(item, new Effort());
        } catch (ExpressionException _) {
            return UNFIT;
        }
    }
}
