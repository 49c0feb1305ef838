package dev.tidelock.sim.raft;

import static dev.tidelock.sim.raft.Invariant.NOTHING_COMMITTED_IS_LOST;
import static dev.tidelock.sim.raft.Invariant.PREFIX_OF_EACH_TERM;
import static dev.tidelock.sim.raft.Invariant.SAME_HISTORY;

import dev.tidelock.replication.raft.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Judges one group by what its state machines are told. It looks inside no copy. */
final class Referee {
    /** A state machine after so many records, of which the last was that number in that term. */
    record State(int records, long term, long number, long hash) {
        static final State EMPTY = new State(0, 0, 0, 0);

        State after(long term, long number, int padding) {
            return new State(records + 1, term, number, ((hash * 31 + term) * 31 + number) * 31 + padding);
        }

        byte[] toBytes() {
            ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + 3 * Long.BYTES);
            return bytes.putInt(records)
                    .putLong(term)
                    .putLong(number)
                    .putLong(hash)
                    .array();
        }

        static State of(byte[] snapshot) {
            ByteBuffer bytes = ByteBuffer.wrap(snapshot);
            return new State(bytes.getInt(), bytes.getLong(), bytes.getLong(), bytes.getLong());
        }
    }

    private final World world;
    private final List<State> history = new ArrayList<>(List.of(State.EMPTY));
    private final Notary notary = new Notary();
    private final Map<State, State> parents = new HashMap<>();

    /** Once histories may fork: the end of the one that was served last. The rules of a single history are then not judged. */
    private @Nullable State tip;

    /** Those that have acknowledged an entry while they had all their chunks. */
    private final Set<Server> reliedOn = new HashSet<>();

    /** How far each has acknowledged or sent the log while it had all its chunks. */
    private final Map<Server, Long> wholeThrough = new HashMap<>();

    private boolean recovered;
    private Scrutineer scrutineer;
    private long servingTerm;
    private long confirmations;

    Referee(World world) {
        this.world = world;
        scrutineer = new Scrutineer(world);
    }

    State latest() {
        return tip != null ? tip : history.getLast();
    }

    void allowForks() {
        tip = latest();
    }

    boolean allowsForks() {
        return tip != null;
    }

    /** Whether more has been lost than a group must survive. */
    boolean hasLosses() {
        return recovered || allowsForks();
    }

    boolean hasReliedOn(Server server) {
        return reliedOn.contains(server);
    }

    /** Others have all that the server's copy is offered, or that copy is gone. */
    void noteSafeWithout(Server server) {
        reliedOn.remove(server);
    }

    /** Whether one state has all the records of another. */
    boolean includes(State later, State earlier) {
        State state = later;
        while (state != null && state.records() > earlier.records()) {
            state = parents.get(state);
        }
        return earlier.equals(state);
    }

    boolean hasRecords() {
        return history.size() > 1;
    }

    long confirmations() {
        return confirmations;
    }

    void confirmed(long term) {
        confirmations += term == servingTerm ? 1 : 0;
    }

    void applied(Server server, State before, State state) {
        parents.put(state, before);
        if (tip != null) {
            tip = tip.equals(before) ? state : tip;
            return;
        }
        if (state.records() == history.size()) {
            State last = latest();
            NOTHING_COMMITTED_IS_LOST.require(
                    state.term() >= servingTerm, "%s applies %s after term %d began", server, state, servingTerm);
            PREFIX_OF_EACH_TERM.require(
                    state.number() == (state.term() == last.term() ? last.number() + 1 : 1),
                    "%s applies %s after %s",
                    server,
                    state,
                    last);
            history.add(state);
        }
        compare(server, state);
    }

    void restored(Server server, State state) {
        world.note(state.records() == 0 ? "state is emptied" : "snapshot is restored", server);
        compare(server, state);
    }

    private void compare(Server server, State state) {
        State expected = history.get(Math.min(state.records(), history.size() - 1));
        SAME_HISTORY.require(
                allowsForks() || state.equals(expected), "%s has %s, and others had %s", server, state, expected);
    }

    void serves(Server server, long term, State state) {
        if (allowsForks()) {
            tip = state;
            servingTerm = term;
            return;
        }
        scrutineer.leads(server, term);
        servingTerm = Math.max(servingTerm, term);
        if (state.records() + 1 < history.size()) {
            State next = history.get(state.records() + 1);
            NOTHING_COMMITTED_IS_LOST.require(next.term() > term, "%s leads in term %d without %s", server, term, next);
        }
    }

    void overhear(Server from, Server to, Message message) {
        if (allowsForks()) {
            if (message instanceof Message.Saved) {
                world.moment(Rollbacks.ACKNOWLEDGES, from);
            }
            return;
        }
        if (message instanceof Message.Saved saved && saved.index() > 0) {
            if (saved.hollow()) {
                world.moment("hollow copy acknowledges", from);
            } else {
                reliedOn.add(from);
                wholeThrough.merge(from, saved.index(), Math::max);
            }
        } else if (message instanceof Message.Append append) {
            wholeThrough.merge(
                    from, append.previous().index() + append.entries().size(), Math::max);
        } else if (message instanceof Message.Offer offer) {
            overhearOffer(from, to, offer);
        } else if (message instanceof Message.Committed) {
            world.moment("hollow copy has no leader", from);
        }
        notary.overhear(from.id, to.id, message);
        if (message instanceof Message.Vouch vouch && to.drive.memory.holds(vouch.promise())) {
            world.note("own machine vouches", to);
            notary.overhear(to.id, to.id, message);
        }
        scrutineer.overhear(from, message);
    }

    private void overhearOffer(Server leader, Server follower, Message.Offer offer) {
        boolean hasSecondPlace = wholeThrough.entrySet().stream()
                .filter(held -> !held.getKey().equals(leader) && !held.getKey().equals(follower))
                .anyMatch(held -> held.getValue() >= offer.snapshot().index());
        if (offer.awaited() && offer.whole() && hasSecondPlace && reliedOn.remove(follower)) {
            world.moment("copy may give up its log", follower);
        }
    }

    /** An operator has given up the records that no survivor holds. The survivors may not know the latest terms. */
    void forgetAfter(int records) {
        history.subList(records + 1, history.size()).clear();
        scrutineer = new Scrutineer(world);
        servingTerm = 0;
        recovered = true;
    }
}
