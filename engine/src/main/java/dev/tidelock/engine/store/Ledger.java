package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Value;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's kept outcomes and saved requests at one port. The outcomes lie in pages, because an object for each would be most of what the
 * collector has to copy.
 */
public final class Ledger {
    /** The reason of a refusal that no step has made. */
    public static final String TIMEOUT = "timeout";

    /** An outcome's share of its page. */
    private static final int OUTCOME_BYTES = 24;

    private static final int PAGE_OUTCOMES = 16;

    /** A refusal's {@link Effect.Use} and its reason, without the characters. */
    private static final int REFUSAL_BYTES = 80;

    private static final class Page {
        /** Each outcome's step, and then its fingerprint. Null while all are 0, as those of takes that timed out are. */
        long @Nullable [] numbers;

        /** Nothing for a put, a take's {@link Value}, {@link #TIMEOUT}, or the whole {@link Effect.Use} of another refusal. */
        final @Nullable Object[] contents = new Object[PAGE_OUTCOMES];

        /** Spares a page that is forgotten whole a look at each of its values. */
        int keptBytes;

        int heapBytes;
        int timeouts;
    }

    private final int end;
    private final int lane;
    private final String client;
    private final Ring<Page> pages;
    private final Sharing sharing;

    /** The page of {@link #nextSeq}, if it has been made. */
    private @Nullable Page open;

    /** Null unless the part has ended. They hold the outcomes up to {@link #done}, and the pages hold the loose ones. */
    private @Nullable Bundles bundles;

    private long done;
    private long nextSeq;
    private long keptBytes;
    private long heapBytes;
    private long timeouts;

    /** Null until a request is saved, which at most ports is never. */
    private @Nullable SavedRequests saved;

    Ledger(int end, int lane, String client, long done, Sharing sharing) {
        this.sharing = sharing;
        this.end = end;
        this.lane = lane;
        this.client = client;
        this.done = done;
        this.nextSeq = done + 1;
        this.pages = new Ring<>(nextSeq / PAGE_OUTCOMES);
    }

    int end() {
        return end;
    }

    public int lane() {
        return lane;
    }

    public String client() {
        return client;
    }

    public long done() {
        return bundles == null ? done : bundles.firstSeq() - 1;
    }

    /** The first operation that is not settled. */
    public long nextSeq() {
        return nextSeq;
    }

    public Effect.Use outcome(long seq) {
        checkArgument(seq > done() && seq < nextSeq, "outcome %s is not kept", seq);
        if (seq <= done) {
            return requireNonNull(bundles).outcome(seq);
        }
        Page page = pageOf(seq);
        int place = placeOf(seq);
        Object content = page.contents[place];
        long step = page.numbers == null ? 0 : page.numbers[2 * place];
        long fingerprint = page.numbers == null ? 0 : page.numbers[2 * place + 1];
        return switch (content) {
            case Effect.Use refusal -> refusal;
            case String reason -> new Effect.Use(end, lane, step, fingerprint, null, reason);
            case null, default -> new Effect.Use(end, lane, step, fingerprint, (Value) content, null);
        };
    }

    /** Of the loose outcomes' values. */
    public long keptBytes() {
        return keptBytes;
    }

    /** What the kept outcomes take of the heap, if all are loose and no value is shared. */
    public long heapBytes() {
        return bundles == null
                ? heapBytes
                : heapBytes
                        + bundles().stream().mapToLong(Effect.Bundle::heapBytes).sum();
    }

    long looseHeapBytesThrough(long lastSeq) {
        long bytes = 0;
        for (long seq = done + 1; seq <= lastSeq; seq++) {
            bytes += heapBytes(pageOf(seq).contents[placeOf(seq)]);
        }
        return bytes;
    }

    long looseOutcomes() {
        return nextSeq - 1 - done;
    }

    Collection<Effect.Bundle> bundles() {
        return bundles == null ? List.of() : bundles.all();
    }

    /** Its outcomes are the oldest loose ones, or this ledger is being rebuilt and begins after them. */
    void bundle(Effect.Bundle bundle) {
        dropLooseThrough(bundle.lastSeq());
        if (bundles == null) {
            bundles = new Bundles();
        }
        bundles.add(bundle);
    }

    /** The part of {@link #heapBytes} that is for refusals of requests that timed out. */
    public long timeoutBytes() {
        return timeouts * OUTCOME_BYTES;
    }

    /** Of the loose outcomes. */
    void forEachValue(Consumer<Value> action) {
        for (long seq = done + 1; seq < nextSeq; seq++) {
            if (pageOf(seq).contents[placeOf(seq)] instanceof Value value) {
                action.accept(value);
            }
        }
    }

    void forEachSavedPut(Consumer<Value> action) {
        for (Effect.Await run : savedRequests()) {
            Value value = run.terms().value();
            if (value != null) {
                action.accept(value);
            }
        }
    }

    /** The unsettled requests that are saved, in order. */
    public List<Effect.Await> savedRequests() {
        return saved == null ? List.of() : saved.describe(end, lane, nextSeq);
    }

    /** Null unless the request is saved. It must not be settled. */
    public Effect.@Nullable Terms savedTerms(long seq) {
        return saved == null ? null : saved.terms(seq);
    }

    void save(Effect.Await await) {
        checkState(await.firstSeq() >= nextSeq, "the request %s is settled already", await.firstSeq());
        if (saved == null) {
            saved = new SavedRequests();
        }
        saved.put(await.firstSeq(), await.lastSeq(), await.terms());
    }

    /** Empty unless the first unsettled request is saved, and its place too. */
    public Optional<Effect.Since> savedPlace() {
        return saved == null ? Optional.empty() : saved.place(nextSeq);
    }

    void place(Effect.Since since) {
        requireNonNull(saved).place = since;
    }

    void withdraw(Effect.Withdraw withdraw) {
        requireNonNull(saved).remove(withdraw.firstSeq(), withdraw.lastSeq());
    }

    long keptItems() {
        long items = bundles().stream().mapToLong(Effect.Bundle::items).sum();
        for (long seq = done + 1; seq < nextSeq; seq++) {
            items += outcome(seq).value() == null ? 0 : 1;
        }
        return items;
    }

    void settle(Effect.Use outcome) {
        Page page = open;
        if (page == null) {
            page = new Page();
            pages.add(page);
            open = page;
        }
        int place = placeOf(nextSeq++);
        if (place == PAGE_OUTCOMES - 1) {
            open = null;
        }
        if (outcome.step() != 0 || outcome.fingerprint() != 0) {
            page.numbers = page.numbers == null ? new long[2 * PAGE_OUTCOMES] : page.numbers;
            page.numbers[2 * place] = outcome.step();
            page.numbers[2 * place + 1] = outcome.fingerprint();
        }
        page.contents[place] = content(outcome);
        count(page, page.contents[place], 1);
        if (page.contents[place] instanceof Value value) {
            sharing.added(value);
        }
        if (saved != null) {
            saved.settledBelow(nextSeq);
        }
    }

    /** A part that has ended forgets a client's outcomes all at once, if at all. */
    void forgetThrough(long lastSeq) {
        if (lastSeq >= done) {
            bundles = null;
        }
        dropLooseThrough(lastSeq);
    }

    private void dropLooseThrough(long lastSeq) {
        checkState(lastSeq < nextSeq, "done %s passes the unsettled operation %s", lastSeq, nextSeq);
        sharing.interrupt();
        while (done < lastSeq) {
            Page page = pageOf(done + 1);
            int place = placeOf(done + 1);
            if (done + PAGE_OUTCOMES - place <= lastSeq && sharing.savedBytes() == 0) {
                count(page, -page.keptBytes, -page.heapBytes, -page.timeouts);
                done += PAGE_OUTCOMES - place;
            } else {
                count(page, page.contents[place], -1);
                if (page.contents[place] instanceof Value value) {
                    sharing.dropped(value);
                }
                page.contents[place] = null;
                done++;
            }
        }
        long firstPage = (done + 1) / PAGE_OUTCOMES;
        if (done + 1 == nextSeq) {
            pages.restart(firstPage);
            open = null;
        } else {
            pages.dropBefore(firstPage);
        }
    }

    private static @Nullable Object content(Effect.Use outcome) {
        if (outcome.refusal() == null) {
            return outcome.value();
        }
        return outcome.value() == null && TIMEOUT.equals(outcome.refusal()) ? TIMEOUT : outcome;
    }

    private void count(Page page, @Nullable Object content, int sign) {
        count(page, sign * bytes(content), sign * heapBytes(content), content instanceof String ? sign : 0);
    }

    private void count(Page page, int moreBytes, int moreHeapBytes, int moreTimeouts) {
        page.timeouts += moreTimeouts;
        timeouts += moreTimeouts;
        page.heapBytes += moreHeapBytes;
        heapBytes += moreHeapBytes;
        page.keptBytes += moreBytes;
        keptBytes += moreBytes;
    }

    private Page pageOf(long seq) {
        return pages.at(seq / PAGE_OUTCOMES);
    }

    private static int placeOf(long seq) {
        return (int) (seq % PAGE_OUTCOMES);
    }

    private static int heapBytes(@Nullable Object content) {
        if (content instanceof Effect.Use use && use.refusal() != null) {
            return REFUSAL_BYTES + use.refusal().length() + heapBytes(use.value());
        }
        return OUTCOME_BYTES + (content instanceof Value value ? value.heapBytes() : 0);
    }

    private static int bytes(@Nullable Object content) {
        Object item = content instanceof Effect.Use refusal ? refusal.value() : content;
        return item instanceof Value value ? value.size() : 0;
    }
}
