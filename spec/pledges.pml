/*
 * Early votes at one port, as the engine's Pledges, PledgeRecovery and EarlyVotes run them.
 *
 * Each round has one step, for an operation of the coordinator's choosing, and the port is held by one round at a time:
 * rounds.pml covers runs, pipelines and relays. The participant's leaders all run on after they are deposed, but only the
 * last can save. A message that was sent may arrive any number of times, in any order, at any leader, or never.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING             0
#define SAVED_PLEDGE        1  /* a vote is early only under a pledge that is saved */
#define PLEDGED_TERM        2  /* and is to the term of the round's coordinator */
#define SAVED_REFUSALS      3  /* and only if the port's own changes are saved */
#define FENCE               4  /* after a recovery, the coordinator ignores the early votes of earlier leaders */
#define DROPPED_VOTES       5  /* and gives up the rounds that have counted one */
#define SAVED_COPIES        6  /* it answers a recovery once its commits are saved */
#define OWN_ANSWER          7  /* a leader accepts only the answer to its own recovery */
#define IDLE_PORT           8  /* until then the port refuses and prepares nothing */
#define NO_ACKNOWLEDGEMENT  9  /* and the leader acknowledges no commit that it lacks */
#define RESOLVED_FIRST     10  /* it applies the copies once the share in its log is resolved */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/* spec/check sets ROUNDS, OPERATIONS and FAULTS. Rounds are numbered from 1, and so are the coordinator's terms. */
#define LEADERS (FAULTS + 1)
#define NONE 0
#define REFUSED 255

/* A port, in a leader's memory or in the log. */
typedef Port {
    byte pledge;
    byte position;
    byte mark;
    byte held;
    byte outcome[OPERATIONS]
}
Port memory[LEADERS];
Port saved;
byte current;
bit recovering[LEADERS];
bit unsavedPledge[LEADERS];
bit unsavedRefusal[LEADERS];
bit pledgedAgain;

/* A round at its coordinator. DECIDED is a commit that is only in the leader's memory. */
mtype:Phase = { OPEN, ABORTED, DECIDED, KEPT, SETTLED };
mtype:Phase phase[ROUNDS + 1];
byte opened;
byte termOf[ROUNDS + 1];
byte operationOf[ROUNDS + 1];
bit voted[ROUNDS + 1];
byte earlyParticipant[ROUNDS + 1]; /* the leader whose early vote it counts, plus 1 */
byte coordinatorTerm = 1;
byte fence;
#define isCommitted(round) (phase[round] == KEPT || phase[round] == SETTLED)

/* Prepares, commits and aborts follow from a round's phase. Early votes are sets of leaders, and copies of rounds. */
bit voteMessage[ROUNDS + 1];
byte earlyVoteMessages[ROUNDS + 1];
bit acknowledgementMessage[ROUNDS + 1];
bit recoveryMessage[LEADERS];
byte recoveryMark[LEADERS];
bit copiesMessage[LEADERS];
byte copies[LEADERS];

byte faultsLeft = FAULTS;

hidden byte i, j;

inline copyPort(to, from) {
    to.pledge = from.pledge;
    to.position = from.position;
    to.mark = from.mark;
    to.held = from.held;
    for (j : 0 .. OPERATIONS - 1) {
        to.outcome[j] = from.outcome[j]
    }
    skip
}

inline settle(port, result) {
    port.outcome[port.position] = result;
    port.position++
}

/* No operation has two outcomes: one that the log has, and a round that is committed. */
inline checkOutcomes() {
    for (i : 1 .. ROUNDS) {
        assert(!isCommitted(i) || saved.outcome[operationOf[i]] == NONE || saved.outcome[operationOf[i]] == i)
    }
    for (i : 0 .. OPERATIONS - 1) {
        j = saved.outcome[i];
        assert(j == NONE || j == REFUSED || isCommitted(j % (ROUNDS + 1)))
    }
    skip
}

#define mayDecide(round) (phase[round] == OPEN && voted[round])
#define isUnsaved(round) (round <= ROUNDS && phase[round % (ROUNDS + 1)] == DECIDED)
#define hasSavedAll (!isUnsaved(1) && !isUnsaved(2) && !isUnsaved(3))

proctype Round(byte round) {
end:
    do
    :: d_step { phase[round] == OPEN -> phase[round] = ABORTED }
    :: d_step { phase[round] == OPEN && !voted[round] && voteMessage[round] -> voted[round] = 1 }
    :: d_step { mayDecide(round) -> phase[round] = DECIDED }
    :: d_step { phase[round] == DECIDED && !isUnsaved(round - 1) -> phase[round] = KEPT; checkOutcomes() }
    :: d_step { phase[round] == KEPT && acknowledgementMessage[round] -> phase[round] = SETTLED }
    od
}

/* The coordinator hears one of the participant's leaders. A recovery is fenced, and answered, in one move. */
proctype Hearing(byte leader) {
end:
    do
    :: d_step {
        recoveryMessage[leader] && !copiesMessage[leader] && (hasSavedAll || !has(SAVED_COPIES)) ->
        fence = (leader > fence -> leader : fence);
        for (i : 1 .. ROUNDS) {
            if
            :: phase[i] == OPEN && earlyParticipant[i] != NONE && earlyParticipant[i] <= fence && has(DROPPED_VOTES) ->
                phase[i] = ABORTED
            :: (phase[i] == KEPT || phase[i] == DECIDED) && earlyParticipant[i] != NONE && i > recoveryMark[leader] ->
                copies[leader] = copies[leader] | (1 << i)
            :: else
            fi
        }
        copiesMessage[leader] = 1
    }
    od
}

#define port memory[leader]
#define isServing (leader <= current && (!recovering[leader] || !has(IDLE_PORT)))
#define isPledgedFor(round) (port.pledge == termOf[round] || (port.pledge != NONE && !has(PLEDGED_TERM)))
#define mayVoteEarly(round) (isPledgedFor(round) && !recovering[leader] && \
    (!unsavedPledge[leader] || !has(SAVED_PLEDGE)) && (!unsavedRefusal[leader] || !has(SAVED_REFUSALS)))
#define isSaved (leader == current && saved.position == port.position && saved.held == port.held && \
    saved.mark == port.mark && saved.pledge == port.pledge && !unsavedPledge[leader])

/* One leader of the participant, and one round. */
proctype Voting(byte leader, round) {
end:
    do
    :: d_step {
        isServing && phase[round] == OPEN && round > port.mark && port.held == NONE &&
        port.position == operationOf[round] ->
        port.mark = round;
        port.held = round
    }
    /* The pledge may be saved after the share was prepared, and still before the share is. */
    :: d_step {
        port.held == round && phase[round] == OPEN && !((earlyVoteMessages[round] >> leader) & 1) && mayVoteEarly(round) ->
        earlyVoteMessages[round] = earlyVoteMessages[round] | (1 << leader)
    }
    :: d_step { port.held == round && isSaved && phase[round] == OPEN && !voteMessage[round] -> voteMessage[round] = 1 }
    :: d_step {
        phase[round] == OPEN && !voted[round] && ((earlyVoteMessages[round] >> leader) & 1) &&
        (leader >= fence || !has(FENCE)) ->
        voted[round] = 1;
        earlyParticipant[round] = leader + 1
    }
    :: d_step { port.held == round && isCommitted(round) -> port.held = NONE; settle(port, round) }
    :: d_step { port.held == round && phase[round] == ABORTED -> port.held = NONE }
    :: d_step {
        phase[round] == KEPT && !acknowledgementMessage[round] && port.held != round && isSaved &&
        (!recovering[leader] || !has(NO_ACKNOWLEDGEMENT)) ->
        acknowledgementMessage[round] = 1
    }
    od
}

#define mayApplyCopies (recovering[leader] && (port.held == NONE || !has(RESOLVED_FIRST)))

inline applyCopies(answer) {
    for (i : 1 .. ROUNDS) {
        if
        :: ((copies[answer] >> i) & 1) && port.position == operationOf[i] ->
            port.mark = i;
            settle(port, i)
        :: else
        fi
    }
    port.pledge = NONE;
    recovering[leader] = 0
}

/* A leader may pledge, and end a pledge, at any time. It pledges once for each coordinator's term, and one
   leader once more. An end that is undone within its record is no move. */
proctype Leader(byte leader) {
    byte lastPledge;
end:
    do
    :: d_step {
        leader <= current && !recovering[leader] &&
        (lastPledge < coordinatorTerm || (leader == 0 && port.pledge == NONE && !pledgedAgain)) ->
        pledgedAgain = pledgedAgain || lastPledge == coordinatorTerm;
        lastPledge = coordinatorTerm;
        port.pledge = coordinatorTerm;
        unsavedPledge[leader] = 1
    }
    :: d_step { leader == current && !recovering[leader] && port.pledge != NONE -> port.pledge = NONE }
    :: d_step {
        isServing && port.held == NONE && port.position < OPERATIONS ->
        settle(port, REFUSED);
        unsavedRefusal[leader] = 1
    }
    :: d_step {
        leader == current && !isSaved ->
        copyPort(saved, port);
        unsavedPledge[leader] = 0;
        unsavedRefusal[leader] = 0;
        checkOutcomes()
    }
    :: d_step {
        recovering[leader] && !recoveryMessage[leader] ->
        recoveryMessage[leader] = 1;
        recoveryMark[leader] = port.mark
    }
    :: d_step { mayApplyCopies && copiesMessage[leader] -> applyCopies(leader) }
    :: d_step { mayApplyCopies && leader > 0 && copiesMessage[leader - 1] && !has(OWN_ANSWER) -> applyCopies(leader - 1) }
    od
}

inline openRound(operation) {
    opened++;
    phase[opened] = OPEN;
    termOf[opened] = coordinatorTerm;
    operationOf[opened] = operation
}

init {
    atomic {
        for (i : 1 .. ROUNDS) {
            run Round(i)
        }
        for (i : 0 .. LEADERS - 1) {
            run Leader(i);
            run Hearing(i);
            for (j : 1 .. ROUNDS) {
                run Voting(i, j)
            }
        }
    }
    do
    :: d_step { opened < ROUNDS -> openRound(0) }
    :: d_step { opened < ROUNDS -> openRound(OPERATIONS - 1) }
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        current++;
        recovering[current] = (saved.pledge != NONE);
        copyPort(memory[current], saved)
    }
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        coordinatorTerm++;
        fence = 0;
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
        assert(!recovering[current] && saved.held == NONE);
        for (i : 1 .. ROUNDS) {
            assert(phase[i] == ABORTED || (phase[i] == SETTLED && saved.outcome[operationOf[i]] == i))
        }
        skip
    }
}
