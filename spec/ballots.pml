/*
 * Ballots for two puts at a pledged port, as the engine's Ballots, BallotBox and PledgeRecovery run them.
 *
 * The puts are of one client if ONE_CLIENT is set. A round has one step, and counts a ballot or waits for a saved vote: pledges.pml
 * covers early votes and deposed leaders. Ballots are numbered across leaders, so a new leader's recovery recalls all earlier ones, as its
 * term does. A message that was sent may arrive any number of times, in any order, or never.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING          0
#define BALLOT_DOUBT     1  /* a client with an open ballot is refused nothing */
#define KEPT_PLEDGE      2  /* and its port's pledge does not end */
#define SAVED_PORT       3  /* a ballot is cast only if the port's own changes are saved */
#define EARLIER_PUTS     4  /* it counts only if the client's earlier puts were settled by then, or used since */
#define COUNTED_ONCE     5  /* and for one round */
#define NO_GAP           6  /* no round is prepared if one on a ballot is missing before it */
#define CHECKED_CLOSE    7  /* nor does a ballot end then */
#define UNKNOWN_COMMIT   8  /* nor is that round's commit acknowledged */
#define SPENT_BALLOTS    9  /* a recall has the coordinator forget those ballots */
#define SPENT_ROUNDS    10  /* and give up the open rounds that count one */
#define LATEST_RECALL   11  /* but an earlier recall has it forget nothing */
#define OWN_COPIES      12  /* only the answer to the present recall ends it */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/* spec/check sets ONE_CLIENT and FAULTS. Rounds, ballots and recoveries are numbered from 1. */
#define PUTS 2
#define ROUNDS 2
#define RECOVERIES (PUTS + FAULTS)
#define NONE 0
#define REFUSED 255
#define OTHER_TERM (ROUNDS + 1)

/* The port, in its leader's memory or in the log. */
typedef Port {
    bit pledged = 1;
    byte mark;
    byte held[PUTS];
    byte outcome[PUTS]
}
Port port, saved;
bit unsavedRefusal;

/* The leader's open ballots are those after `closed`, up to `cast`. Each is for one put. */
byte cast, closed;
byte putOn[PUTS + 1];
bit wasFirst[PUTS + 1];
bit wasCast[PUTS];

/* The leader's present recovery, if any. */
byte recovery, recoveries;
byte recallsThrough[RECOVERIES + 1];
byte recoveryMark[RECOVERIES + 1];
bit asked[RECOVERIES + 1];
bit answered[RECOVERIES + 1];
byte copies[RECOVERIES + 1];

/* The coordinator. All ballots are for its first term. DECIDED is a commit that is only in the leader's memory. */
mtype:Phase = { OPEN, ABORTED, DECIDED, KEPT, SETTLED };
mtype:Phase phase[ROUNDS + 1];
byte opened, heard, lastBalloted;
bit failedOver;
bit counts[PUTS + 1];
byte putOf[ROUNDS + 1];
bit balloted[ROUNDS + 1];
byte after[ROUNDS + 1];
#define isCommitted(round) (phase[round] == KEPT || phase[round] == SETTLED)

/* By the last ballot that it closes, the set of last rounds that a close has named. */
byte closeMessages[PUTS + 1];
bit voteMessage[ROUNDS + 1];
bit acknowledgementMessage[ROUNDS + 1];

byte faultsLeft = FAULTS;

hidden byte i;

inline copyPort(to, from) {
    to.pledged = from.pledged;
    to.mark = from.mark;
    for (i : 0 .. PUTS - 1) {
        to.held[i] = from.held[i];
        to.outcome[i] = from.outcome[i]
    }
    skip
}

/* No put has two outcomes. */
inline checkOutcomes() {
    for (i : 1 .. ROUNDS) {
        assert(!isCommitted(i) || saved.outcome[putOf[i]] == NONE || saved.outcome[putOf[i]] == i)
    }
    assert(!isCommitted(1) || !isCommitted(2) || putOf[1] != putOf[2])
}

inline beginRecovery() {
    recoveries++;
    recovery = recoveries;
    recallsThrough[recovery] = cast;
    recoveryMark[recovery] = port.mark;
    closed = cast
}

#define areOpen (closed < cast)
#define isSaved (saved.pledged == port.pledged && saved.mark == port.mark && saved.held[0] == port.held[0] && \
    saved.held[1] == port.held[1] && saved.outcome[0] == port.outcome[0] && saved.outcome[1] == port.outcome[1])
#define isFirst(put) (!ONE_CLIENT || put == 0 || port.outcome[0] != NONE)
#define isFree(put) (port.outcome[put] == NONE && port.held[put] == NONE)
#define isOpenFor(ballot, put) (closed < ballot && ballot <= cast && (ONE_CLIENT || putOn[ballot] == put))
#define isInDoubt(put) (isOpenFor(1, put) || isOpenFor(2, put))

proctype Put(byte put) {
end:
    do
    :: d_step {
        recovery == NONE && port.pledged && isFree(put) && !wasCast[put] && cast < PUTS && (!unsavedRefusal || !has(SAVED_PORT)) ->
        cast++;
        wasCast[put] = 1;
        putOn[cast] = put;
        wasFirst[cast] = isFirst(put)
    }
    :: d_step {
        recovery == NONE && isFree(put) && isFirst(put) && (!isInDoubt(put) || !has(BALLOT_DOUBT)) ->
        port.outcome[put] = REFUSED;
        unsavedRefusal = 1
    }
    od
}

/* A round on the second put waits for the one that it follows, and is void unless that commits. */
#define followsUse (opened == 1 && putOf[1] == 0 && (phase[1] == DECIDED || isCommitted(1)))

inline openRound(put, onBallot) {
    opened++;
    phase[opened] = OPEN;
    putOf[opened] = put;
    balloted[opened] = onBallot;
    after[opened] = (failedOver -> OTHER_TERM : lastBalloted);
    lastBalloted = (onBallot -> opened : lastBalloted)
}

#define isUsed(put) (opened == 1 && putOf[1] == put && phase[1] != ABORTED && !balloted[1])

proctype Ballot(byte ballot) {
end:
    do
    :: d_step { ballot <= cast && ballot > heard && !failedOver -> heard = ballot; counts[ballot] = 1 }
    /* Its mirror keeps it from a put that a round with a vote has. */
    :: d_step {
        counts[ballot] && opened < ROUNDS && !isUsed(putOn[ballot]) && (wasFirst[ballot] || followsUse || !has(EARLIER_PUTS)) ->
        counts[ballot] = !has(COUNTED_ONCE);
        openRound(putOn[ballot], 1)
    }
    :: d_step {
        ballot == (failedOver -> cast : heard) &&
        !((closeMessages[ballot] >> (failedOver -> OTHER_TERM : lastBalloted)) & 1) ->
        counts[1] = 0;
        counts[2] = 0;
        closeMessages[ballot] = closeMessages[ballot] | (1 << (failedOver -> OTHER_TERM : lastBalloted))
    }
    :: d_step {
        closed < ballot && ballot <= cast && (closeMessages[ballot] & (has(CHECKED_CLOSE) -> (2 << port.mark) - 1 : 255)) ->
        closed = ballot
    }
    od
}

#define isUnsaved(round) (phase[round] == DECIDED)

proctype Round(byte round) {
end:
    do
    :: d_step { phase[round] == OPEN -> phase[round] = ABORTED }
    :: d_step { phase[round] == OPEN && (balloted[round] || voteMessage[round]) -> phase[round] = DECIDED }
    :: d_step { phase[round] == DECIDED && !isUnsaved(round - 1) -> phase[round] = KEPT; checkOutcomes() }
    :: d_step { phase[round] == KEPT && acknowledgementMessage[round] -> phase[round] = SETTLED }
    /* A share that cannot be held has the ballots recalled, which the leader may do at any time. */
    :: d_step {
        round <= opened && round > port.mark && recovery == NONE && isFree(putOf[round]) && isFirst(putOf[round]) &&
        (areOpen -> after[round] <= port.mark || !has(NO_GAP) : !balloted[round]) ->
        port.mark = round;
        port.held[putOf[round]] = round
    }
    :: d_step {
        phase[round] == OPEN && !balloted[round] && !voteMessage[round] && port.held[putOf[round]] == round && isSaved ->
        voteMessage[round] = 1
    }
    :: d_step {
        port.held[putOf[round]] == round && (isCommitted(round) || phase[round] == ABORTED) ->
        port.held[putOf[round]] = NONE;
        port.outcome[putOf[round]] = (isCommitted(round) -> round : NONE)
    }
    :: d_step {
        phase[round] == KEPT && !acknowledgementMessage[round] && port.held[putOf[round]] != round && isSaved && recovery == NONE &&
        (round <= port.mark || !areOpen || !has(UNKNOWN_COMMIT)) ->
        acknowledgementMessage[round] = 1
    }
    od
}

inline forgetBallots(number) {
    if
    :: has(SPENT_BALLOTS) ->
        heard = (recallsThrough[number] > heard -> recallsThrough[number] : heard);
        counts[1] = 0;
        counts[2] = 0
    :: else
    fi;
    lastBalloted = NONE;
    for (i : 1 .. ROUNDS) {
        phase[i] = (phase[i] == OPEN && balloted[i] && has(SPENT_ROUNDS) -> ABORTED : phase[i])
    }
    skip
}

#define mayForget(number) (recallsThrough[number] >= heard || !has(LATEST_RECALL))

proctype Recovery(byte number) {
end:
    do
    :: d_step { recovery == number && !asked[number] && port.held[0] == NONE && port.held[1] == NONE -> asked[number] = 1 }
    :: d_step {
        asked[number] && !answered[number] && !isUnsaved(1) && !isUnsaved(2) ->
        if
        :: mayForget(number) -> forgetBallots(number)
        :: else
        fi;
        for (i : 1 .. ROUNDS) {
            copies[number] = copies[number] | ((phase[i] == KEPT && balloted[i] && i > recoveryMark[number]) << i)
        }
        answered[number] = 1
    }
    :: d_step { answered[number] && lastBalloted != NONE && mayForget(number) -> forgetBallots(number) }
    :: d_step {
        answered[number] && recovery != NONE && asked[recovery] && (recovery == number || !has(OWN_COPIES)) ->
        for (i : 1 .. ROUNDS) {
            if
            :: (copies[number] >> i) & 1 ->
                port.mark = i;
                port.outcome[putOf[i]] = (isFree(putOf[i]) && isFirst(putOf[i]) -> i : port.outcome[putOf[i]])
            :: else
            fi
        }
        recovery = NONE
    }
    od
}

init {
    atomic {
        for (i : 1 .. PUTS) {
            run Put(i - 1);
            run Ballot(i)
        }
        for (i : 1 .. ROUNDS) {
            run Round(i)
        }
        for (i : 1 .. RECOVERIES) {
            run Recovery(i)
        }
    }
    do
    :: d_step { opened < ROUNDS -> openRound(0, 0) }
    :: d_step { opened < ROUNDS -> openRound(1, 0) }
    :: d_step { areOpen -> beginRecovery() }
    :: d_step { port.pledged && recovery == NONE && (!areOpen || !has(KEPT_PLEDGE)) -> port.pledged = 0 }
    :: d_step {
        !isSaved ->
        copyPort(saved, port);
        unsavedRefusal = 0;
        checkOutcomes()
    }
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        copyPort(port, saved);
        unsavedRefusal = 0;
        wasCast[0] = 0;
        wasCast[1] = 0;
        closed = cast;
        recovery = NONE;
        if
        :: port.pledged -> beginRecovery()
        :: else
        fi
    }
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        failedOver = 1;
        counts[1] = 0;
        counts[2] = 0;
        for (i : 1 .. ROUNDS) {
            phase[i] = (phase[i] == OPEN || phase[i] == DECIDED -> ABORTED : phase[i])
        }
        skip
    }
    :: d_step { faultsLeft > 0 -> faultsLeft = 0 }
    /* When nothing more can happen, nothing is in doubt or kept, and the log has every step that was committed. */
    :: timeout -> break
    od;
    skip;
    d_step {
        assert(recovery == NONE && saved.held[0] == NONE && saved.held[1] == NONE);
        for (i : 1 .. ROUNDS) {
            assert(phase[i] == ABORTED || (phase[i] == SETTLED && saved.outcome[putOf[i]] == i))
        }
        skip
    }
}
