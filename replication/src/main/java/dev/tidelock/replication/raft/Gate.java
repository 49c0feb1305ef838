package dev.tidelock.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.tidelock.replication.GroupStatus.Stop;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
 *       committed and has vanished. It stays open meanwhile, having forgotten nothing more. The floor never
 *       sinks below the {@link KnownCommit}.
 * </ol>
 *
 * The answers may show that this copy is of {@linkplain Forks another history}, or that the group must {@linkplain Stop stop}.
 * A stopped copy goes on asking, so the right files end the stop as an operator does.
 *
 * <p>A copy whose {@link Promise} still stands need not hear from the third. It goes on keeping that promise, which so
 * serves the next start too.
 *
 * <p>Among {@linkplain Members#isWide more than three}, a pass may {@linkplain Census#canSpareTheSilent spare the silent}. One
 * of those may still hold a reply that this copy has forgotten, and go on to count it. A forgotten vote is harmless, since the
 * {@link Election} has each confirmed. A forgotten acknowledgement is harmless if its leader has answered the first pass, whose
 * log is then within the floor. Otherwise the second pass is a <i>fence</i>: each copy leaves the highest term heard before it
 * answers, so no leader that this copy has ever acknowledged can commit more than the answers show.
 *
 * <p>If all the others were rolled back, the one that they spared is the only one to know. It then <i>objects</i>, which sends them back
 * to their gates. A wide group that has stopped spares nobody, also after a restart.
 */
final class Gate {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LAST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Hearing all is better: it deposes no leader, and can show more than one bad disk. */
    private static final long SPARING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Raft raft;
    private final Host host;
    private final Map<String, String> whySilent = new HashMap<>();
    private final Set<String> callers = new TreeSet<>();
    private boolean open;
    private long spentTerm;
    private Position floor = Position.EMPTY;
    private @Nullable Stop stop;

    /** Whether the last pass found a stop. Its answers were of different times, so only the next can confirm that. */
    private boolean stopSuspected;

    private Set<Mark> givenUp = Set.of();

    /** By holder, from the first pass. */
    private final Map<String, Promise> vouched = new TreeMap<>();

    private @Nullable Census firstPass;
    private @Nullable Census pass;
    private long nonce;

    /** Each copy's latest answer in any pass. One that has shown a loss must not be spared for answering last. */
    private @Nullable Census allPasses;

    /** When it may begin to spare the silent. */
    private long sparingFromNanos = Long.MAX_VALUE;

    /** In a second pass, the term that each copy must reach before it answers, or 0. */
    private long fence;

    /** One fence in a run is enough. More would keep ending the elections that this copy waits for. */
    private boolean hasFenced;

    /** See {@link Write.Disputed}. */
    private boolean disputed;

    private long pauseNanos = FIRST_PAUSE_NANOS;
    private long askAtNanos;

    Gate(Raft raft, boolean disputed) {
        this.disputed = disputed;
        this.raft = raft;
        this.host = raft.host;
    }

    boolean isOpen() {
        return open;
    }

    Position floor() {
        return Comparators.max(floor, raft.knownCommit.position());
    }

    @Nullable
    Stop stop() {
        return stop;
    }

    /** Whether this copy may vote, in a term, for a candidate whose log ends at a position. */
    boolean mayElect(long term, Position candidate) {
        return open
                && term > spentTerm
                && candidate.reaches(floor())
                && !raft.hollow().lacksChunks();
    }

    long dueNanos() {
        return askAtNanos;
    }

    /** Asks again even those that have answered, who may since have removed the one that is missing. */
    void ask() {
        askAtNanos = host.nowNanos() + pauseNanos;
        pauseNanos = Math.min(2 * pauseNanos, LAST_PAUSE_NANOS);
        if (pass == null) {
            pass = newCensus();
            allPasses = allPasses == null ? newCensus() : allPasses;
            nonce = host.randomLong();
            sparingFromNanos = Math.min(sparingFromNanos, host.nowNanos() + SPARING_NANOS);
        }
        var question = new Message.Question(
                nonce, firstPass != null && !open, inherited().map(Promise::id).orElse(0L), fence);
        Sets.union(pass.toAsk(), callers).forEach(server -> host.send(server, question));
        List.copyOf(vouched.values()).forEach(this::askWitness);
        if (stop != null && raft.members().isWide() && host.hasNoEarlierRelease()) {
            upholdStop(requireNonNull(allPasses));
        }
        review(pass);
    }

    private void upholdStop(Census latest) {
        if (!open) {
            noteDispute();
        }
        boolean aloneKnows = stop == Stop.BEHIND && !latest.reaches(raft.knownCommit.position());
        if (latest.isInDispute() || (aloneKnows && !raft.answer().putBack())) {
            var objection = new Message.Objection(raft.history());
            raft.others().forEach(server -> host.send(server, objection));
        }
    }

    boolean isDisputed() {
        return disputed;
    }

    void noteDispute() {
        if (!disputed) {
            disputed = true;
            raft.writes.issue(new Write.Disputed(true));
        }
    }

    private Census newCensus() {
        return new Census(raft.self, raft.answer(), raft.plan.members(), raft.plan.forced());
    }

    /** Whoever takes this copy for a member is asked too, since all that it knows of may have left. */
    void noteCaller(String server) {
        if (!raft.plan.forced()) {
            callers.add(server);
        }
    }

    void stopAsking() {
        stopSuspected = false;
        stop = null;
        firstPass = null;
        pass = null;
        allPasses = null;
        fence = 0;
        sparingFromNanos = Long.MAX_VALUE;
    }

    void hear(String from, Message.Reply reply) {
        if (pass != null && reply.nonce() == nonce) {
            whySilent.put(
                    from,
                    "it was started with the members "
                            + String.join(", ", reply.answer().members().all()));
            pass.record(from, reply.answer());
            requireNonNull(allPasses).record(from, reply.answer());
            review(pass);
        }
    }

    void hear(String from, Message.Absent absent) {
        whySilent.put(from, absent.reason());
        if (pass != null && absent.nonce() == nonce) {
            pass.recordAbsence(from);
            review(pass);
        }
    }

    void hear(String from, Message.Vouch vouch) {
        if (pass != null && vouch.nonce() == nonce && firstPass == null && !open) {
            vouched.put(from, vouch.promise());
            askWitness(vouch.promise());
            review(pass);
        }
    }

    private void askWitness(Promise promise) {
        if (firstPass == null && !promise.witness().isEmpty() && !vouched.containsKey(promise.witness())) {
            host.send(promise.witness(), new Message.Question(nonce, false, 0, 0));
        }
    }

    private Stream<Promise> standing() {
        return vouched.values().stream()
                .filter(promise -> promise.holders().stream().allMatch(holder -> promise.equals(vouched.get(holder))));
    }

    /** Not one without a witness, from which nobody could free this copy if the partner died. */
    private Optional<Promise> inherited() {
        return standing()
                .filter(promise -> !promise.witness().isEmpty() && !raft.plan.forced())
                .findFirst();
    }

    private void review(Census census) {
        standing().forEach(census::excuseThird);
        if (census.isStray()) {
            host.setAside("it is not of the history that the other copies have");
        } else if (census.missing().isEmpty()) {
            conclude(census);
        } else if (census.showsDispute()) {
            stop = Stop.FORKED;
        } else if (census.waitsInVain()) {
            stop = Stop.BEHIND;
        } else if (census.hasDividedFounders()) {
            stop = Stop.DAMAGED;
        } else if (maySpareTheSilent(census)) {
            conclude(census);
        }
    }

    private boolean maySpareTheSilent(Census census) {
        return host.nowNanos() >= sparingFromNanos
                && !disputed
                && host.hasNoEarlierRelease()
                && census.canSpareTheSilent()
                && requireNonNull(allPasses).showsOneBadDiskAtMost();
    }

    private void conclude(Census census) {
        Census first = firstPass;
        firstPass = null;
        pass = null;
        hasFenced |= fence > 0;
        fence = 0;
        whySilent.clear();
        Optional<Stop> found = census.stop(first == null ? Position.EMPTY : first.committed());
        boolean confirmed = stopSuspected;
        stopSuspected = found.isPresent();
        if (found.equals(Optional.of(Stop.BEHIND))) {
            stop = Stop.BEHIND;
            if (census.isOutvoted() && !census.reaches(raft.knownCommit.position())) {
                host.setAside("it was catching up with a history that the serving copies do not have");
            }
        } else if (found.isPresent()) {
            stop = confirmed ? found.get() : stop;
        } else if (first == null) {
            firstPass = census;
            if (!census.missing().isEmpty() && !census.hasHeardLeader() && !hasFenced) {
                fence = census.highestTerm() + 1;
            }
            ask();
        } else {
            stop = null;
            letIn(first, census);
        }
    }

    private void letIn(Census first, Census second) {
        floor = Comparators.max(first.floor(), second.floor());
        if (raft.plan.forced()) {
            givenUp = second.strayMarks();
        } else {
            raft.knownCommit.raiseTo(first.committed());
        }
        if (!open) {
            open = true;
            if (disputed) {
                disputed = false;
                raft.writes.issue(new Write.Disputed(false));
            }
            inherited().ifPresent(raft.pairing::inherit);
            vouched.clear();
            spentTerm = Math.max(first.highestTerm(), second.highestTerm());
            raft.admit(spentTerm);
        }
        raft.noteIfComplete();
    }

    /** Whether an operator has chosen another history. A survivor that has yet to be told so may still lead this one. */
    boolean isGivenUp(History history) {
        return !Collections.disjoint(givenUp, history.marks());
    }

    long spentTerm() {
        return spentTerm;
    }

    String waitingFor() {
        if (stop != null) {
            return "an operator: " + stop.reason();
        }
        List<String> missing = pass == null ? List.of() : pass.missing();
        return missing.isEmpty()
                ? "the other copies to say how far the log goes"
                : missing.stream()
                        .map(id -> id + " to say how far the log goes ("
                                + whySilent.getOrDefault(id, "it does not answer") + ")")
                        .collect(Collectors.joining(", and for "));
    }
}
