package dev.tidelock.replication.jraft;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy that may have forgotten votes and entries from doing harm. No copy can tell whether its disk is current,
 * so every start goes through it.
 *
 * <ol>
 *   <li>Shut: the copy answers questions, and nothing else. It asks the others for their terms and positions twice,
 *       one pass after the other. After a single pass, a leader could commit on a forgotten acknowledgement and on a
 *       follower that had already answered, then crash without the entry and answer too.
 *   <li>Open: it takes the highest term heard, with its vote in that term spent, and accepts entries. The most
 *       up-to-date position heard is its floor. It votes for no candidate below that, itself included.
 *   <li>While it is below its floor and has no leader it asks again, since the floor may name an entry that was never
 *       committed and has vanished. It stays open meanwhile, having forgotten nothing more.
 * </ol>
 */
final class Gate {
    private final Wire wire;
    private final List<String> expected;
    private final boolean forced;
    private final Supplier<Answer> own;
    private final Map<String, String> whySilent = new ConcurrentHashMap<>();
    private volatile List<String> missing;
    private volatile Position floor = Position.EMPTY;
    private volatile long spentTerm;
    private volatile boolean open;
    private volatile boolean stranded;

    // Owned by the thread that asks.
    private @Nullable Census firstPass;
    private @Nullable Census pass;

    private record Reply(String serverId, @Nullable Answer answer) {}

    Gate(Wire wire, List<String> expected, boolean forced, Supplier<Answer> own) {
        this.wire = wire;
        this.expected = expected;
        this.forced = forced;
        this.own = own;
        this.missing = expected.stream().filter(id -> !id.equals(wire.self())).toList();
    }

    /** Asks, and waits a short while for answers. True once both passes are over; until then, call it again. */
    boolean ask() throws InterruptedException {
        while (true) {
            Census census = pass != null ? pass : new Census(wire.self(), own.get(), expected, forced);
            pass = census;
            if (!collect(census)) {
                return false;
            }
            pass = null;
            if (firstPass != null) {
                floor = Comparators.max(firstPass.floor(), census.floor());
                if (!open) {
                    spentTerm = Math.max(firstPass.highestTerm(), census.highestTerm());
                }
                firstPass = null;
                return true;
            }
            firstPass = census;
        }
    }

    /** Asks again even those that have answered, who may since have removed the one that is missing. */
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are queued.
    private boolean collect(Census census) throws InterruptedException {
        BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        var asked = census.toAsk();
        for (String server : asked) {
            wire.question(server).whenComplete((answer, failure) -> {
                whySilent.put(
                        server,
                        failure == null
                                ? "it was started with the members "
                                        + String.join(", ", answer.members().all())
                                : String.valueOf(
                                        Throwables.getRootCause(failure).getMessage()));
                replies.add(new Reply(server, answer));
            });
        }
        missing = census.missing();
        for (int left = asked.size(); left > 0 && !census.isOver(); left--) {
            Reply reply = replies.take();
            if (reply.answer() != null) {
                census.record(reply.serverId(), reply.answer());
                missing = census.missing();
            }
        }
        stranded = missing.isEmpty() && census.isStranded();
        if (stranded) {
            // This copy's own answer may change too.
            pass = null;
        }
        return census.isOver();
    }

    /** Whether all have answered, and {@linkplain Census#isStranded none has the records}. */
    boolean isStranded() {
        return stranded;
    }

    /** Call once {@link #spentTerm} is saved. */
    void open() {
        open = true;
    }

    boolean isOpen() {
        return open;
    }

    long spentTerm() {
        return spentTerm;
    }

    Position floor() {
        return floor;
    }

    /** Whether this copy may vote, in a term, for a candidate whose log ends at a position. */
    boolean mayElect(long term, Position candidate) {
        return open && term > spentTerm && candidate.reaches(floor);
    }

    String waitingFor() {
        if (stranded) {
            return "an operator: the data of every copy is damaged or missing";
        }
        List<String> servers = missing;
        return servers.isEmpty()
                ? "the other copies to say how far the log goes"
                : servers.stream()
                        .map(id -> id + " to say how far the log goes (" + whySilent.getOrDefault(id, "asked") + ")")
                        .collect(Collectors.joining(", and for "));
    }
}
