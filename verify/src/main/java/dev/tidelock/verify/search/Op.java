package dev.tidelock.verify.search;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One operation, as all its repeats together show it. */
public final class Op {
    public final Client client;
    public final long seq;
    /** A put's value, or several if repeats differed and none was answered; a completed take's value. */
    public List<Item> items = List.of();
    /** When it was first sent. */
    public long sentNs = Long.MAX_VALUE;
    /** When it was first said to be completed or refused. */
    public long answeredNs = Long.MAX_VALUE;
    /** When the request that got that answer was sent. */
    public long askedNs = Long.MAX_VALUE;

    /** When its client had the receipt, from which on it surely waited. */
    public long savedNs = Long.MAX_VALUE;

    /** Whether any of its repeats said {@code confirm}, and whether all did. */
    public boolean everConfirms;

    public boolean alwaysConfirms = true;

    public boolean refused;
    /** The step that completed it. */
    public @Nullable Firing firing;

    /** Its place in {@link Client#live}. */
    int index;
    /** Its place among its client's completed operations. */
    int rank;
    /** From then on it was surely waiting, once the live operations before it had fired. */
    long waitingFromNs = Long.MAX_VALUE;
    /** Its client's next completed operation. */
    @Nullable
    Op nextCompleted;

    public Op(Client client, long seq) {
        this.client = client;
        this.seq = seq;
    }

    public boolean completed() {
        return firing != null;
    }

    /** Whether it may or may not have happened. */
    public boolean uncertain() {
        return firing == null && !refused;
    }

    public Item item() {
        return items.getFirst();
    }

    Firing step() {
        return requireNonNull(firing);
    }

    @Override
    public String toString() {
        return (client.puts ? "put" : "take") + (items.isEmpty() ? "" : " of " + item()) + " at " + client.place
                + " (client " + client.name + ", seq " + seq + ")";
    }
}
