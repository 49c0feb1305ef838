package dev.tidelock.replication.raft;

import dev.tidelock.replication.raft.Message.Ballot;
import dev.tidelock.replication.raft.Message.VoteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A copy's votes and campaigns.
 *
 * <p>A copy asks for pre-votes as soon as it has no leader. That cannot unseat a healthy one, since a copy that still
 * has it refuses. Instead of random waits, split votes are avoided by giving way: a copy that has granted a pre-vote
 * holds back, and of two that asked at once, the one with the greater id drops its own campaign.
 *
 * <p>Among {@linkplain Members#isWide more than three}, a voter may pass the {@link Gate} without hearing the candidate, and so forget
 * its vote. A candidate that has a majority therefore asks again, and leads only if those voters confirm their votes without having
 * restarted. The votes were then all on disk at one moment, so every later start hears of the term.
 */
final class Election {
    private static final long GIVING_WAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long LAST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long FIRST_CANDIDACY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LAST_CANDIDACY_NANOS = 8 * FIRST_CANDIDACY_NANOS;

    /** An heir's call for votes takes a round trip to come, and no link with a longer one could keep a leader. */
    private static final long HEIRS_TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The survivors that an operator names skip this many terms, since others may remember those of the lost copies. */
    private static final long TERMS_SKIPPED_BY_SURVIVORS = 10_000;

    private enum Round {
        PRE_VOTES,
        VOTES,
        CONFIRMATIONS
    }

    /**
     * @param grants by voter, its run
     * @param toConfirm the grants of the round before, if they are being confirmed
     */
    private record Campaign(Round round, long nonce, Map<String, Long> grants, Map<String, Long> toConfirm) {
        boolean pre() {
            return round == Round.PRE_VOTES;
        }
    }

    private final Raft raft;
    private final Host host;
    private final long run;
    private final Map<String, Long> mayGiveWayAgainNanos = new HashMap<>();
    private @Nullable Campaign campaign;
    private long dueNanos;
    private @Nullable String watchedHeir;
    private long retryNanos = FIRST_RETRY_NANOS;

    /** It doubles with each term without a leader: a vote takes an fsync, and on a slow disk no fixed wait would do. */
    private long candidacyNanos = FIRST_CANDIDACY_NANOS;

    /** Until then it waits for the candidate that it voted for, and grants nobody a pre-vote. */
    private long awaitsWinnerUntilNanos;

    Election(Raft raft) {
        this.raft = raft;
        this.host = raft.host;
        run = host.randomLong();
    }

    long dueNanos() {
        return watchedHeir == null ? dueNanos : Math.min(dueNanos, host.suspectedFromNanos(watchedHeir));
    }

    /**
     * Lets the members that are listed before this one campaign first. After a restart it also waits out the next try
     * of any that has been running, since that one could serve at once, and this one only after replaying its log.
     */
    void start(int rank) {
        boolean restarted = raft.term() > 0 && !raft.others().isEmpty();
        dueNanos = host.nowNanos() + 3L * rank * GIVING_WAY_NANOS + (restarted ? 3 * LAST_RETRY_NANOS : 0);
    }

    /** There is a leader, so the next election begins afresh. */
    void settle() {
        campaign = null;
        dueNanos = 0;
        watchedHeir = null;
        awaitsWinnerUntilNanos = 0;
        retryNanos = FIRST_RETRY_NANOS;
        candidacyNanos = FIRST_CANDIDACY_NANOS;
        mayGiveWayAgainNanos.clear();
    }

    /** Drops any campaign, and lets another copy try first. */
    void standBack() {
        campaign = null;
        dueNanos = host.nowNanos() + GIVING_WAY_NANOS;
    }

    /**
     * Leaves the election to the leader's successor, however far away that is.
     *
     * @param watched the successor, if this copy has been in touch with it and so would notice its failure
     */
    void awaitHeir(@Nullable String watched) {
        campaign = null;
        dueNanos = host.nowNanos() + HEIRS_TURN_NANOS;
        watchedHeir = watched;
    }

    /** Tries again soon, since the other copy may notice the loss a moment later; and less often as time goes by. */
    void askForPreVotes() {
        watchedHeir = null;
        dueNanos = host.nowNanos() + retryNanos + Math.floorMod(host.randomLong(), retryNanos);
        retryNanos = Math.min(retryNanos + retryNanos / 8, LAST_RETRY_NANOS);
        // A copy whose disk has stalled could not win, and would only make the others give way.
        if (!raft.writes.isIdle()) {
            return;
        }
        if (campaign == null || !campaign.pre()) {
            campaign = begin(Round.PRE_VOTES, Map.of());
        }
        canvass(campaign);
        count(campaign, raft.self, run);
    }

    /** The others' votes are asked for while its own is being saved. */
    void askForVotes() {
        long earliest = raft.plan.forced() ? raft.gate.spentTerm() + TERMS_SKIPPED_BY_SURVIVORS : 0;
        raft.enterTerm(Math.max(raft.term() + 1, earliest), raft.self);
        var begun = begin(Round.VOTES, Map.of());
        campaign = begun;
        awaitWinner();
        candidacyNanos = Math.min(2 * candidacyNanos, LAST_CANDIDACY_NANOS);
        canvass(begun);
        raft.writes.afterSaved(() -> count(begun, raft.self, run));
    }

    private void askForConfirmations(Campaign won) {
        Campaign begun = begin(Round.CONFIRMATIONS, won.grants());
        campaign = begun;
        canvass(begun);
        count(begun, raft.self, run);
    }

    private Campaign begin(Round round, Map<String, Long> toConfirm) {
        return new Campaign(round, host.randomLong(), new HashMap<>(), toConfirm);
    }

    private void canvass(Campaign running) {
        var request = new VoteRequest(raft.term(), running.pre(), raft.log.last(), running.nonce());
        raft.others().forEach(server -> host.send(server, request));
    }

    void hear(String from, Ballot ballot) {
        if (campaign != null && ballot.nonce() == campaign.nonce() && ballot.granted()) {
            if (raft.log.members().isWide()) {
                // They may have passed their gates without this copy.
                raft.restarted.addAll(ballot.restarted());
            }
            count(campaign, from, ballot.run());
        }
    }

    private void count(Campaign running, String voter, long voterRun) {
        if (campaign == null || campaign.nonce() != running.nonce()) {
            return;
        }
        Map<String, Long> grants = running.grants();
        if (running.round() != Round.CONFIRMATIONS
                || Objects.equals(running.toConfirm().get(voter), voterRun)) {
            grants.put(voter, voterRun);
        }
        Members members = raft.log.members();
        if (grants.containsKey(raft.self) && members.isQuorum(grants::containsKey) && raft.mayWin(running.pre())) {
            if (running.pre()) {
                askForVotes();
            } else if (running.round() == Round.VOTES && members.isWide()) {
                askForConfirmations(running);
            } else {
                raft.lead();
            }
        }
    }

    /** For a candidate that may be in any term, and need not be a member as far as this log knows. */
    void preVote(String candidate, VoteRequest request) {
        long now = host.nowNanos();
        // Among more than three, a vote can be split with voters on both sides. They need not wait for one that has
        // given up.
        boolean givenUp = request.term() == raft.term() && candidate.equals(raft.votedFor());
        boolean vacant = raft.leader() == null && (now >= awaitsWinnerUntilNanos || givenUp);
        boolean granted = vacant && request.term() >= raft.term() && isFit(request.term() + 1, request.last());
        host.send(candidate, new Ballot(Math.max(raft.term(), request.term()), request.nonce(), granted));
        // Not every time: a candidate that can send but not receive would hold everyone back for good.
        if (vacant && now >= mayGiveWayAgainNanos.getOrDefault(candidate, 0L)) {
            mayGiveWayAgainNanos.put(candidate, now + 10 * GIVING_WAY_NANOS);
            if (!granted) {
                // The other has lost its leader too, and would now grant what it may have refused before.
                dueNanos = now;
            } else if (outranks(candidate, request.last())) {
                standBack();
            } else {
                dueNanos = now + GIVING_WAY_NANOS;
            }
        }
    }

    /** For a candidate in this copy's term. */
    void vote(String candidate, VoteRequest request) {
        boolean granted = (raft.votedFor().isEmpty() || raft.votedFor().equals(candidate))
                && isFit(request.term(), request.last());
        if (granted) {
            if (raft.votedFor().isEmpty()) {
                raft.enterTerm(request.term(), candidate);
            }
            campaign = null;
            awaitWinner();
        } else if (campaign != null && !campaign.pre()) {
            // The vote is split, and the third copy may be down.
            awaitsWinnerUntilNanos = 0;
            dueNanos = host.nowNanos() + (outranks(candidate, request.last()) ? 2 : 1) * GIVING_WAY_NANOS;
        }
        var ballot = new Ballot(raft.term(), request.nonce(), granted, run, List.copyOf(raft.restarted));
        raft.writes.afterSaved(() -> host.send(candidate, ballot));
    }

    private boolean isFit(long term, Position candidate) {
        return raft.gate.mayElect(term, candidate) && candidate.reaches(raft.log.last());
    }

    private boolean outranks(String candidate, Position last) {
        int byLog = last.compareTo(raft.log.last());
        return byLog > 0 || (byLog == 0 && candidate.compareTo(raft.self) < 0);
    }

    private void awaitWinner() {
        watchedHeir = null;
        awaitsWinnerUntilNanos = host.nowNanos() + candidacyNanos;
        dueNanos = awaitsWinnerUntilNanos;
    }

    /** A later term has begun, so nothing that was granted counts. */
    void dropCampaign() {
        campaign = null;
    }
}
