/*
 * Phase 2 of a step across a cut, as the engine's Coordinator, Participant, Decisions and Relay run it.
 *
 * A coordinator opens rounds of up to STEPS steps, and each round needs one end at every participant. Phase 1 is left out, so a
 * coordinator may act on an offer of any age. Two coordinators stand for two live trees.
 *
 * A message that was sent may arrive any number of times, in any order, or never. A participant may refuse any step, which
 * covers its other grounds for a short vote. A vote for no steps is left out, since a coordinator may give up anyway.
 *
 * A vote that goes before its share is saved is left to pledges.pml.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING                 0
#define SAVED_VOTE              1  /* a participant votes once its share is saved */
#define SAVED_COMMIT            2  /* a coordinator sends a commit once it is saved */
#define SAVED_ANSWER            3  /* so does its answer to a question */
#define SAVED_ACKNOWLEDGEMENT   4  /* a participant acknowledges once its resolution is saved */
#define ALL_VOTES               5  /* a coordinator waits for every vote */
#define SHORTEST_PREFIX         6  /* and commits no more than the shortest */
#define KEPT_COMMIT             7  /* a commit is kept until every participant has acknowledged it */
#define SILENCE_WHILE_OPEN      8  /* a question about an open round gets no answer */
#define SILENCE_WHEN_DEPOSED    9  /* nor does one that reaches a deposed leader */
#define MARK                   10  /* a participant never prepares at or below a coordinator's highest round */
#define ONE_CHAIN              11  /* an end is held for one coordinator's term at a time */
#define NAMED_PREDECESSOR      12  /* a round lines up only behind the round that it names */
#define VOIDING                13  /* a round is void unless its predecessor commits in full */
#define COMMIT_ORDER           14  /* a participant applies a commit after the rounds ahead of it */
#define POSITION_CHECK         15  /* a source checks the position of the offered item */
#define ITEM_CHECK             16  /* and its fingerprint */
#define COPYING_RELAY          17  /* a relay only copies, and answers nothing itself */
#define ASKING                 18  /* a participant in doubt keeps asking */
#define REPEATED_COMMIT        19  /* a coordinator keeps sending a commit */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/*
 * spec/check sets COORDINATORS, PARTICIPANTS, ROUNDS, STEPS and FAULTS, and two sets of participants as bits: those in RELAYED lie
 * behind a relay, and those in SOURCES give the items. The others are lossy sinks, which have no position to check.
 */
#define SHARES (ROUNDS * PARTICIPANTS)
#define NO_ROUND ROUNDS
#define share(round, participant) ((round) * PARTICIPANTS + (participant))
#define isSource(participant) ((SOURCES >> (participant)) & 1)

/* A round at its coordinator. DECIDED is a commit that is only in the leader's memory. */
mtype:Phase = { OPEN, ABORTED, DECIDED, KEPT, SETTLED };
mtype:Phase phase[ROUNDS];
byte opened;
byte coordinatorOf[ROUNDS];
byte termOf[ROUNDS];
byte numberOf[ROUNDS];     /* counts from 1 in each term */
byte named[ROUNDS];        /* its predecessor */
byte offeredIndex[ROUNDS]; /* where the coordinator believes a source's first item to be */
byte prefix[ROUNDS];
bit voted[SHARES];
bit acknowledged[SHARES];
byte term[COORDINATORS];
#define isCommitted(round) (phase[round] == KEPT || phase[round] == SETTLED)
#define isWhole(round) (phase[round] != OPEN && phase[round] != ABORTED && prefix[round] == STEPS)
#define sameChain(one, other) (coordinatorOf[one] == coordinatorOf[other] && termOf[one] == termOf[other])

/* A share at its participant, in the leader's memory and in the log. */
#define ABSENT 0
#define HELD 1
#define RESOLVED 2
byte memory[SHARES];
byte saved[SHARES];
byte heldIndex[SHARES];
byte heldSteps[SHARES];
byte position[PARTICIPANTS];
byte savedPosition[PARTICIPANTS];

/* A message is unsent, on its way to a relay, or on its last hop. */
#define UNSENT 0
#define AT_RELAY 1
#define ARRIVING 2
#define send(message, participant) message = (message == UNSENT && !((RELAYED >> (participant)) & 1) -> ARRIVING : \
    (message == UNSENT -> AT_RELAY : message))
byte prepareMessage[SHARES];
byte voteMessage[SHARES];
byte commitMessage[SHARES];
byte abortMessage[SHARES];
byte acknowledgementMessage[SHARES];
byte questionMessage[SHARES];

byte faultsLeft = FAULTS;

/* What only the checks know. */
bit heldAnotherItem[SHARES];
bit letGo[SHARES];
byte deliveredItems;

hidden byte i, j, total;

/* Spin lets no loop end a d_step, hence the `skip` here and below. */
#define sendToAll(messages, round) for (j : 0 .. PARTICIPANTS - 1) { send(messages[share(round, j)], j) }; skip

/* Votes no longer matter once the round is closed, and forgetting them saves states. */
inline closeRound(round, outcome) {
    phase[round] = outcome;
    prefix[round] = (outcome == ABORTED -> 0 : prefix[round]);
    for (j : 0 .. PARTICIPANTS - 1) {
        voted[share(round, j)] = 0;
        voteMessage[share(round, j)] = UNSENT
    }
}

inline openRound(coordinator, follows, current) {
    coordinatorOf[opened] = coordinator;
    termOf[opened] = term[coordinator];
    named[opened] = NO_ROUND;
    offeredIndex[opened] = (SOURCES && current -> position[0] : 0);
    numberOf[opened] = 1;
    for (i : 0 .. ROUNDS - 1) {
        if
        :: i < opened && sameChain(i, opened) ->
            numberOf[opened]++;
            named[opened] = (follows -> i : NO_ROUND)
        :: else
        fi
    }
    if
    :: named[opened] != NO_ROUND && SOURCES -> offeredIndex[opened] = offeredIndex[named[opened]] + STEPS
    :: else
    fi;
    phase[opened] = OPEN;
    prefix[opened] = STEPS;
    sendToAll(prepareMessage, opened);
    opened++
}

/* A new leader has what was saved: it knows nothing of open rounds, or of who has acknowledged. */
inline replaceCoordinator(coordinator) {
    term[coordinator]++;
    for (i : 0 .. ROUNDS - 1) {
        if
        :: coordinatorOf[i] == coordinator && (phase[i] == OPEN || phase[i] == DECIDED) -> closeRound(i, ABORTED)
        :: coordinatorOf[i] == coordinator && phase[i] == KEPT ->
            for (j : 0 .. PARTICIPANTS - 1) {
                acknowledged[share(i, j)] = 0
            }
        :: else
        fi
    }
}

/* A coordinator's view of a lane is current, or as old as can be. It loses track of its own rounds if its tree changes. */
proctype Coordinator(byte coordinator) {
end:
    do
    :: d_step { opened < ROUNDS -> openRound(coordinator, true, true) }
    :: d_step { opened < ROUNDS -> openRound(coordinator, false, true) }
    :: d_step { opened < ROUNDS -> openRound(coordinator, false, false) }
    :: d_step { faultsLeft > 0 -> faultsLeft--; replaceCoordinator(coordinator); skip }
    od
}

#define first(round) share(round, 0)
#define last(round) share(round, PARTICIPANTS - 1)
#define hasVotes(round) (voted[first(round)] && (voted[last(round)] || !has(ALL_VOTES)))
#define mayFollow(round) (named[round] == NO_ROUND || isWhole(named[round]) || \
    (!has(VOIDING) && phase[named[round]] != OPEN))
#define isNextInLog(round) (named[round] == NO_ROUND || phase[named[round]] != DECIDED)
#define hasAcknowledgements(round) (acknowledged[first(round)] && (acknowledged[last(round)] || !has(KEPT_COMMIT)))

/* The coordinator's own sink gets the items with this record. Each must be what its source gives up, and new. */
inline checkCommit(round) {
    for (j : 0 .. PARTICIPANTS - 1) {
        assert(!letGo[share(round, j)] && !heldAnotherItem[share(round, j)])
    }
    total = (SOURCES -> ((1 << prefix[round]) - 1) << offeredIndex[round] : 0);
    assert((deliveredItems & total) == 0);
    deliveredItems = deliveredItems | total
}

proctype Round(byte round) {
end:
    do
    :: d_step { phase[round] == OPEN -> closeRound(round, ABORTED); sendToAll(abortMessage, round) }
    :: d_step {
        phase[round] == OPEN && hasVotes(round) && mayFollow(round) ->
        closeRound(round, DECIDED);
        if
        :: !has(SAVED_COMMIT) -> sendToAll(commitMessage, round)
        :: else
        fi
    }
    :: d_step {
        phase[round] == DECIDED && isNextInLog(round) ->
        phase[round] = KEPT;
        checkCommit(round);
        sendToAll(commitMessage, round)
    }
    :: d_step { phase[round] == KEPT && hasAcknowledgements(round) -> phase[round] = SETTLED }
    od
}

/* The coordinator's side of one share. */
proctype Deciding(byte round, participant, s) {
end:
    do
    :: d_step {
        phase[round] == OPEN && voteMessage[s] == ARRIVING && !voted[s] ->
        voted[s] = 1;
        prefix[round] = (heldSteps[s] < prefix[round] && heldSteps[s] > 0 && has(SHORTEST_PREFIX) -> heldSteps[s] : prefix[round])
    }
    :: d_step { phase[round] == KEPT && acknowledgementMessage[s] == ARRIVING && !acknowledged[s] -> acknowledged[s] = 1 }
    :: d_step {
        commitMessage[s] == UNSENT && (
            (phase[round] == KEPT && !acknowledged[s] && has(REPEATED_COMMIT)) ||
            (questionMessage[s] == ARRIVING && (phase[round] == KEPT || (phase[round] == DECIDED && !has(SAVED_ANSWER))))
        ) ->
        send(commitMessage[s], participant)
    }
    :: d_step {
        abortMessage[s] == UNSENT && questionMessage[s] == ARRIVING && (
            phase[round] == ABORTED || phase[round] == SETTLED ||
            (phase[round] == OPEN && !has(SILENCE_WHILE_OPEN)) ||
            (termOf[round] > 0 && !has(SILENCE_WHEN_DEPOSED))
        ) ->
        send(abortMessage[s], participant)
    }
    od
}

/* It has no state, so its crash is the loss of a message. */
proctype Relay(byte s) {
end:
    do
    :: d_step { prepareMessage[s] == AT_RELAY -> prepareMessage[s] = ARRIVING }
    :: d_step { voteMessage[s] == AT_RELAY -> voteMessage[s] = ARRIVING }
    :: d_step { commitMessage[s] == AT_RELAY -> commitMessage[s] = ARRIVING }
    :: d_step { abortMessage[s] == AT_RELAY -> abortMessage[s] = ARRIVING }
    :: d_step { acknowledgementMessage[s] == AT_RELAY -> acknowledgementMessage[s] = ARRIVING }
    :: d_step { questionMessage[s] == AT_RELAY -> questionMessage[s] = ARRIVING }
    :: d_step {
        questionMessage[s] == AT_RELAY && abortMessage[s] == UNSENT && !has(COPYING_RELAY) ->
        abortMessage[s] = ARRIVING
    }
    od
}

/* There are at most three rounds, so "any" and "all" are spelled out. */
#define holds(other) (other < ROUNDS && memory[share(other % ROUNDS, participant)] == HELD)
#define holder (holds(2) -> 2 % ROUNDS : (holds(1) -> 1 : 0))
#define isFree (!holds(0) && !holds(1) && !holds(2))
#define cursor (isFree -> position[participant] : heldIndex[share(holder, participant)] + heldSteps[share(holder, participant)])
#define marks(other) (other < ROUNDS && other >= round && memory[share(other % ROUNDS, participant)] != ABSENT && \
    coordinatorOf[other % ROUNDS] == coordinatorOf[round])
#define isAboveMark (!(marks(0) || marks(1) || marks(2)) || !has(MARK))
#define admitsChain (sameChain(holder, round) || !has(ONE_CHAIN))
#define namesHolder ((named[round] != NO_ROUND && numberOf[named[round]] == numberOf[holder]) || !has(NAMED_PREDECESSOR))
#define mayPrepare (prepareMessage[s] == ARRIVING && memory[s] != HELD && isAboveMark && \
    (isFree || (admitsChain && namesHolder)) && \
    (!isSource(participant) || cursor == offeredIndex[round] || !has(POSITION_CHECK)))

inline prepare(steps, itemChanged) {
    heldIndex[s] = cursor;
    heldSteps[s] = steps;
    heldAnotherItem[s] = itemChanged;
    memory[s] = HELD
}

#define isAhead(other) (other < round && holds(other))
#define hasNoneAhead (!(isAhead(0) || isAhead(1)) || !has(COMMIT_ORDER))

/* The participant's side of one share. Refusing is not a move of its own: it is the same as never hearing the prepare. */
proctype Voting(byte round, participant, s) {
end:
    do
    :: d_step { mayPrepare -> prepare(STEPS, false) }
    :: d_step { mayPrepare && STEPS > 1 -> prepare(1, false) }
    :: d_step { mayPrepare && isSource(participant) && !has(ITEM_CHECK) -> prepare(STEPS, true) }
    :: d_step {
        phase[round] == OPEN && voteMessage[s] == UNSENT && memory[s] == HELD && (saved[s] == HELD || !has(SAVED_VOTE)) ->
        send(voteMessage[s], participant)
    }
    :: d_step {
        memory[s] == HELD && commitMessage[s] == ARRIVING && hasNoneAhead ->
        /* Clients are answered now, before the resolution is saved. */
        assert(isCommitted(round) && saved[s] == HELD);
        assert(heldIndex[s] == position[participant] && heldSteps[s] >= prefix[round]);
        memory[s] = RESOLVED;
        position[participant] = position[participant] + prefix[round]
    }
    :: d_step {
        memory[s] == HELD && abortMessage[s] == ARRIVING ->
        assert(!isCommitted(round));
        memory[s] = RESOLVED;
        letGo[s] = 1
    }
    :: d_step {
        commitMessage[s] == ARRIVING && acknowledgementMessage[s] == UNSENT && memory[s] != HELD &&
        (saved[s] == memory[s] || !has(SAVED_ACKNOWLEDGEMENT)) ->
        send(acknowledgementMessage[s], participant)
    }
    :: d_step {
        memory[s] == HELD && saved[s] == HELD && questionMessage[s] == UNSENT && has(ASKING) ->
        send(questionMessage[s], participant)
    }
    od
}

#define isUnsaved(round) (round < ROUNDS && memory[share(round % ROUNDS, participant)] != saved[share(round % ROUNDS, participant)])

/* A participant's log, and a new leader that starts from it. */
proctype ParticipantLog(byte participant) {
end:
    do
    :: d_step {
        isUnsaved(0) || isUnsaved(1) || isUnsaved(2) ->
        for (i : 0 .. ROUNDS - 1) {
            saved[share(i, participant)] = memory[share(i, participant)]
        }
        savedPosition[participant] = position[participant]
    }
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        for (i : 0 .. ROUNDS - 1) {
            j = share(i, participant);
            memory[j] = saved[j];
            heldIndex[j] = (saved[j] == ABSENT -> 0 : heldIndex[j]);
            heldSteps[j] = (saved[j] == ABSENT -> 0 : heldSteps[j])
        }
        position[participant] = savedPosition[participant]
    }
    od
}

init {
    atomic {
        for (i : 0 .. COORDINATORS - 1) {
            run Coordinator(i)
        }
        for (i : 0 .. PARTICIPANTS - 1) {
            run ParticipantLog(i)
        }
        for (i : 0 .. ROUNDS - 1) {
            run Round(i);
            for (j : 0 .. PARTICIPANTS - 1) {
                run Deciding(i, j, share(i, j));
                run Voting(i, j, share(i, j));
                run Relay(share(i, j))
            }
        }
    }
    do
    /* For progress it is not enough that a message may never arrive: it must be gone. */
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        for (i : 0 .. SHARES - 1) {
            prepareMessage[i] = UNSENT;
            voteMessage[i] = UNSENT;
            commitMessage[i] = UNSENT;
            abortMessage[i] = UNSENT;
            acknowledgementMessage[i] = UNSENT;
            questionMessage[i] = UNSENT
        }
        skip
    }
    :: d_step { faultsLeft > 0 -> faultsLeft = 0 }
    /* When nothing more can happen, nothing is in doubt or kept, and every participant has done just the committed steps. */
    :: timeout -> break
    od;
    skip;
    d_step {
        total = 0;
        for (i : 0 .. ROUNDS - 1) {
            assert(phase[i] == ABORTED || phase[i] == SETTLED);
            total = total + prefix[i]
        }
        for (i : 0 .. SHARES - 1) {
            assert(saved[i] != HELD && savedPosition[i % PARTICIPANTS] == total)
        }
        skip
    }
}
