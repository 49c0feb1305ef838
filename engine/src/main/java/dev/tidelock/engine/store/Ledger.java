package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.model.Value;

/** One client's kept outcomes at one port. */
public final class Ledger {
    private final int lane;
    private final String client;
    private final Ring<Effect.Use> outcomes;
    private long keptBytes;

    Ledger(int lane, String client, long done) {
        this.lane = lane;
        this.client = client;
        this.outcomes = new Ring<>(done + 1);
    }

    public int lane() {
        return lane;
    }

    public String client() {
        return client;
    }

    public long done() {
        return outcomes.start() - 1;
    }

    /** The first operation that is not settled. */
    public long nextSeq() {
        return outcomes.end();
    }

    public Effect.Use outcome(long seq) {
        return outcomes.at(seq);
    }

    public long keptBytes() {
        return keptBytes;
    }

    long keptItems() {
        long items = 0;
        for (long seq = outcomes.start(); seq < outcomes.end(); seq++) {
            items += outcome(seq).value() == null ? 0 : 1;
        }
        return items;
    }

    void settle(Effect.Use outcome) {
        outcomes.add(outcome);
        keptBytes += bytes(outcome);
    }

    void forgetThrough(long done) {
        checkState(done < nextSeq(), "done %s passes the unsettled operation %s", done, nextSeq());
        for (long seq = outcomes.start(); seq <= done; seq++) {
            keptBytes -= bytes(outcome(seq));
        }
        outcomes.dropBefore(done + 1);
    }

    private static int bytes(Effect.Use outcome) {
        Value value = outcome.value();
        return value == null ? 0 : value.size();
    }
}
