/*
 * A coordinator that commits beside its participants, as the engine's Proposals and ProposalRecovery run it.
 *
 * Each round depends on the one before. A share is whole or missing: rounds.pml covers prefixes, holds and relays. A message that
 * was sent may arrive any number of times, in any order, or never. The coordinator's first leader runs on after it is deposed.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING           0
#define SAVED_PROPOSAL    1  /* a commit is told ahead of the log only if its proposal is saved */
#define SAVED_ABORT       2  /* an abort is told once the retraction is saved */
#define ALL_ENDORSEMENTS  3  /* a new leader commits only if every participant endorses */
#define SAVED_ENDORSEMENT 4  /* a participant answers an inquiry from its log */
#define FENCED_SHARE      5  /* and never prepares a share that it has denied */
#define KEPT_ENDORSEMENT  6  /* it remembers an endorsement while the coordinator's log has the proposal */
#define CASCADE           7  /* a retraction takes the proposals behind it along */
#define NO_PRESUMED_ABORT 8  /* a new leader aborts a proposal only if a participant denies it */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/* spec/check sets ROUNDS and PARTICIPANTS, each 1 or 2, and FAULTS. */
#define SHARES (ROUNDS * PARTICIPANTS)
#define first(round) ((round) * PARTICIPANTS)
#define last(round) ((round) * PARTICIPANTS + PARTICIPANTS - 1)
#define all(flags, round) (flags[first(round)] && flags[last(round)])
#define any(flags, round) (flags[first(round)] || flags[last(round)])

/* A round at its coordinator, in the leader's memory and in the log. */
#define NONE 0
#define PROPOSED 1
#define COMMITTED 2
byte memory[ROUNDS];
byte saved[ROUNDS];
bit isOpen[ROUNDS];
bit everProposed[ROUNDS];
bit deposedMayCommit[ROUNDS];
bit failedOver;

/* A share at its participant. */
#define ABSENT 0
#define HELD 1
#define DONE 2
#define DROPPED 3
byte share[SHARES];
byte savedShare[SHARES];
bit endorsed[SHARES];
bit savedEndorsed[SHARES];

bit voteMessage[SHARES];
bit inquiryMessage[ROUNDS];
bit yesMessage[SHARES];
bit noMessage[SHARES];
bit commitMessage[ROUNDS];
bit abortMessage[ROUNDS];

byte faultsLeft = FAULTS;
hidden byte i;

#define isSaved (memory[0] == saved[0] && memory[ROUNDS - 1] == saved[ROUNDS - 1])
#define isInherited(round) (failedOver && memory[round] == PROPOSED)
#define follows(round, state) (round == 0 || memory[0] == state)

inline tell(message, round) {
    message = 1;
    assert(!(commitMessage[round] && abortMessage[round]));
    assert(!(commitMessage[ROUNDS - 1] && abortMessage[0]))
}

inline retract(round) {
    memory[round] = NONE;
    memory[ROUNDS - 1] = (has(CASCADE) -> NONE : memory[ROUNDS - 1])
}

proctype Round(byte round) {
end:
    do
    :: d_step {
        isOpen[round] && !everProposed[round] && (follows(round, PROPOSED) || follows(round, COMMITTED)) ->
        memory[round] = PROPOSED;
        everProposed[round] = 1
    }
    :: d_step { isOpen[round] && memory[round] == PROPOSED -> retract(round) }
    :: d_step { isOpen[round] && memory[round] == NONE -> isOpen[round] = 0 }
    :: d_step {
        isOpen[round] && memory[round] == PROPOSED && (saved[round] == PROPOSED || !has(SAVED_PROPOSAL)) &&
        all(voteMessage, round) && follows(round, COMMITTED) ->
        isOpen[round] = 0;
        memory[round] = COMMITTED;
        tell(commitMessage[round], round)
    }
    /* Without a proposal, a commit is told once it is saved. */
    :: d_step {
        isOpen[round] && memory[round] == NONE && all(voteMessage, round) && follows(round, COMMITTED) ->
        isOpen[round] = 0;
        memory[round] = COMMITTED
    }
    :: d_step { saved[round] == COMMITTED && !commitMessage[round] -> tell(commitMessage[round], round) }
    :: d_step {
        !isOpen[round] && memory[round] == NONE && !abortMessage[round] && (isSaved || !has(SAVED_ABORT)) ->
        tell(abortMessage[round], round)
    }
    :: d_step {
        deposedMayCommit[round] && all(voteMessage, round) && (round == 0 || commitMessage[0]) ->
        deposedMayCommit[round] = 0;
        tell(commitMessage[round], round)
    }
    :: d_step { isInherited(round) && !inquiryMessage[round] -> inquiryMessage[round] = 1 }
    :: d_step { isInherited(round) && (any(noMessage, round) || !has(NO_PRESUMED_ABORT)) -> retract(round) }
    /* A round that the log has no proposal of is taken to be committed, if a proposal follows it. */
    :: d_step {
        isInherited(round) && (round == 0 || memory[0] != PROPOSED) &&
        (all(yesMessage, round) || (any(yesMessage, round) && !has(ALL_ENDORSEMENTS))) ->
        memory[round] = COMMITTED
    }
    od
}

#define isShareSaved (share[s] == savedShare[s] && endorsed[s] == savedEndorsed[s])

proctype Share(byte round, s) {
end:
    do
    :: d_step { share[s] == ABSENT && !abortMessage[round] -> share[s] = HELD; endorsed[s] = 1 }
    :: d_step { share[s] == HELD && isShareSaved && !voteMessage[s] -> voteMessage[s] = 1 }
    :: d_step { share[s] == HELD && commitMessage[round] -> share[s] = DONE }
    :: d_step { share[s] == HELD && abortMessage[round] -> share[s] = DROPPED }
    :: d_step { share[s] == ABSENT && inquiryMessage[round] -> share[s] = DROPPED }
    :: d_step {
        inquiryMessage[round] && !yesMessage[s] && !noMessage[s] && (share[s] != ABSENT || !has(FENCED_SHARE)) &&
        (isShareSaved || !has(SAVED_ENDORSEMENT)) ->
        yesMessage[s] = endorsed[s];
        noMessage[s] = !endorsed[s]
    }
    :: d_step {
        endorsed[s] && share[s] > HELD && (saved[round] != PROPOSED || !has(KEPT_ENDORSEMENT)) -> endorsed[s] = 0
    }
    od
}

proctype ParticipantLog(byte one, other) {
end:
    do
    :: d_step {
        share[one] != savedShare[one] || endorsed[one] != savedEndorsed[one] ||
        share[other] != savedShare[other] || endorsed[other] != savedEndorsed[other] ->
        savedShare[one] = share[one];
        savedEndorsed[one] = endorsed[one];
        savedShare[other] = share[other];
        savedEndorsed[other] = endorsed[other]
    }
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        share[one] = savedShare[one];
        endorsed[one] = savedEndorsed[one];
        share[other] = savedShare[other];
        endorsed[other] = savedEndorsed[other]
    }
    od
}

init {
    atomic {
        for (i : 0 .. ROUNDS - 1) {
            isOpen[i] = 1;
            run Round(i)
        }
        for (i : 0 .. SHARES - 1) {
            run Share(i / PARTICIPANTS, i)
        }
        for (i : 0 .. PARTICIPANTS - 1) {
            run ParticipantLog(i, SHARES - PARTICIPANTS + i)
        }
    }
    do
    :: d_step {
        !isSaved ->
        for (i : 0 .. ROUNDS - 1) {
            saved[i] = memory[i];
            assert(saved[i] != COMMITTED || (savedShare[first(i)] % DROPPED != ABSENT && savedShare[last(i)] % DROPPED != ABSENT))
        }
        skip
    }
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        failedOver = 1;
        for (i : 0 .. ROUNDS - 1) {
            deposedMayCommit[i] = deposedMayCommit[i] || (isOpen[i] && memory[i] == PROPOSED && saved[i] == PROPOSED);
            isOpen[i] = 0;
            memory[i] = saved[i]
        }
        skip
    }
    :: d_step { faultsLeft > 0 -> faultsLeft = 0 }
    /* When nothing more can happen, nothing is in doubt, and everyone has done just the rounds that were told. */
    :: timeout -> break
    od;
    skip;
    d_step {
        for (i : 0 .. SHARES - 1) {
            assert(saved[i / PARTICIPANTS] != PROPOSED && savedShare[i] != HELD);
            assert((savedShare[i] == DONE) == commitMessage[i / PARTICIPANTS]);
            assert((saved[i / PARTICIPANTS] == COMMITTED) == commitMessage[i / PARTICIPANTS])
        }
        skip
    }
}
