/*
 * One take behind a lossy, saved as the engine's DurableWaiting saves it, and asked for on two connections in turn.
 *
 * With STREAMS at 1 these are gRPC streams to the leader, and the take has a lease. With 0 they are HTTP requests with a
 * timeout, which does not pass here; each has a forwarder that repeats it at every new leader. A request may arrive
 * after the next connection's. A put with priority is the same, with "the low put flows" for "the item is lost".
 *
 * It checks that no saved step loses an item while the client is owed it: while it waits on an open session, or the
 * last of its requests to arrive has not been ended by the client or by a whole lease. And that when nothing more can
 * happen, no request is saved that should have ended. No rule makes a step wait.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING            0
#define SAVED_REQUEST      1  /* a request that still waits when the turn has fired goes into its record */
#define SAVED_TICKET       2  /* so does the ticket of a repeat */
#define SAVED_WITHDRAWAL   3  /* and a withdrawal */
#define SAME_RECORD        4  /* no later than a step that relies on it */
#define RESTORE_FIRST      5  /* a new leader restores what is saved before it fires */
#define DETACHING          6  /* a broken way to the client withdraws nothing */
#define LIVE_CLOSE         7  /* nor does a closed socket that a server finds on waking */
#define RECONNECTING       8  /* nor a stream that the client cancels to open another */
#define OTHER_ASKERS       9  /* a close leaves the request to others that wait for it, or asked later */
#define SUPERSEDING       10  /* but not to those that asked earlier and are gone */
#define TICKET            11  /* a forwarder withdraws only what was asked under its ticket */
#define IN_ORDER          12  /* its withdrawal does not overtake its request */
#define CONFIRMATION      13  /* it repeats the withdrawal until that is saved */
#define LEASE             14  /* a request without a timeout lapses */
#define LEASED_ONLY       15  /* one with a timeout does not */
#define WHILE_AWAY        16  /* the lease runs only while the client has no session */
#define RENEWAL           17  /* each session that comes or goes starts it afresh */
#define FRESH_LEASE       18  /* and so does a failover */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/* spec/check sets STREAMS, PUTS and FAULTS. */
#define LEASE_TICKS 2
#define NOBODY 2
#define other(connection) (1 - (connection))

/* The client's connections. */
#define UNUSED 0
#define OPEN 1
#define CLOSED 2  /* by the client, to a live server */
#define BROKEN 3
byte connection[2];
bit requestOnItsWay[2];
#define UNSENT 1
#define UNSAVED 2
byte withdrawal[2];

/* The leader's memory. A restored request has one detached asker. */
#define ABSENT 0
#define ATTACHED 1
#define DETACHED 2
byte asker[2];
bit later;            /* which of the two asked last */
bit taken;
bit restoring;
byte written = NOBODY;
byte leaseTicks;
#define waits (asker[0] != ABSENT || asker[1] != ABSENT)
#define lastAsker (asker[later] != ABSENT -> later : (asker[other(later)] != ABSENT -> other(later) : NOBODY))

/* The log. A record has a step, and whose request is saved after it. */
#define NO_STEP 0
#define GIVE 1
#define LOSE 2
#define WRONG_LOSS 3  /* only the checks can tell it from LOSE */
chan unsaved = [2] of { byte, byte, byte, byte };
byte saved = NOBODY;
bit savedTaken;
byte answersDue;      /* withdrawals that wait for the next record, as bits */

byte putsLeft = PUTS;
byte faultsLeft = FAULTS;

/* What only the checks know. */
bit hasSession[2];
bit ended[2];
byte lastArrived = NOBODY;
byte lastArrivedWritten = NOBODY;
byte lastArrivedSaved = NOBODY;
byte quietTicks;
bit overlapped;
bit forwarderFell[2];
#define isOwed ((lastArrived != NOBODY && !ended[lastArrived % 2]) || \
    (hasSession[0] && !ended[0]) || (hasSession[1] && !ended[1]))

hidden byte step, terms, arrived, answers, i;

inline noteSign() {
    quietTicks = 0;
    leaseTicks = (has(RENEWAL) -> 0 : leaseTicks)
}

inline dropDetached(c) {
    asker[c] = (asker[c] == DETACHED && has(SUPERSEDING) -> ABSENT : asker[c])
}

inline withdraw(c) {
    if
    :: asker[c] != ABSENT && !has(OTHER_ASKERS) -> asker[other(c)] = ABSENT
    :: asker[c] != ABSENT && has(OTHER_ASKERS) && later == c -> dropDetached(other(c))
    :: else
    fi;
    asker[c] = ABSENT
}

inline endSession(c, withdraws) {
    if
    :: hasSession[c] && withdraws -> withdraw(c); noteSign()
    :: hasSession[c] && !withdraws -> asker[c] = (asker[c] == ABSENT -> ABSENT : DETACHED); noteSign()
    :: else
    fi;
    hasSession[c] = 0
}

/* The session ends when the leader hears of it, which may be after the next connection's request has arrived. */
bit endingWithdraws[2];
inline endConnection(c, state, withdraws) {
    connection[c] = state;
    endingWithdraws[c] = STREAMS && withdraws;
    withdrawal[c] = (!STREAMS && withdraws -> UNSENT : 0)
}

inline restore() {
    if
    :: saved != NOBODY -> asker[saved] = (asker[saved] == ABSENT -> DETACHED : asker[saved])
    :: else
    fi;
    restoring = 0
}

/* Fires, and then writes what has changed. */
inline turn(firing) {
    step = (!firing -> NO_STEP : (waits -> GIVE : (isOwed -> WRONG_LOSS : LOSE)));
    putsLeft = putsLeft - firing;
    taken = taken || step == GIVE;
    terms = (taken -> NOBODY : lastAsker);
    if
    :: taken
    :: !taken && (restoring || (firing && !has(SAME_RECORD))) -> terms = written
    :: !taken && written == NOBODY && !has(SAVED_REQUEST) -> terms = written
    :: !taken && written != NOBODY && terms != NOBODY && !has(SAVED_TICKET) -> terms = written
    :: !taken && terms == NOBODY && !has(SAVED_WITHDRAWAL) -> terms = written
    :: else
    fi;
    written = terms;
    lastArrivedWritten = lastArrived;
    unsaved ! step, terms, lastArrived, answersDue;
    answersDue = 0
}

#define maySave(asking) ((written != NOBODY || has(SAVED_REQUEST)) && \
    (written == NOBODY || asking == NOBODY || has(SAVED_TICKET)) && (asking != NOBODY || has(SAVED_WITHDRAWAL)))
#define hasNews (lastArrived != lastArrivedWritten || answersDue || (!restoring && lastAsker != written && maySave(lastAsker)))

proctype Connection(bit self) {
end:
    do
    :: d_step {
        connection[self] == UNUSED && (self == 0 || connection[0] > OPEN) ->
        connection[self] = OPEN;
        requestOnItsWay[self] = 1
    }
    :: d_step {
        requestOnItsWay[self] && !taken ->
        requestOnItsWay[self] = 0;
        overlapped = overlapped || hasSession[other(self)];
        hasSession[self] = 1;
        lastArrived = self;
        dropDetached(other(self));
        asker[self] = ATTACHED;
        later = self;
        noteSign()
    }
    :: d_step { connection[self] > OPEN && hasSession[self] -> endSession(self, endingWithdraws[self]) }
    :: d_step { connection[self] == OPEN -> ended[self] = 1; endConnection(self, CLOSED, 1) }
    :: d_step {
        connection[self] == OPEN && faultsLeft > 0 -> faultsLeft--; endConnection(self, BROKEN, !has(DETACHING))
    }
    :: d_step {
        connection[self] == OPEN && faultsLeft > 0 -> faultsLeft--; endConnection(self, BROKEN, !has(LIVE_CLOSE))
    }
    :: d_step {
        connection[self] == OPEN && faultsLeft > 0 && STREAMS ->
        faultsLeft--;
        endConnection(self, BROKEN, !has(RECONNECTING))
    }
    :: d_step {
        withdrawal[self] == UNSENT && (!requestOnItsWay[self] || !has(IN_ORDER)) ->
        withdraw(self);
        asker[other(self)] = (has(TICKET) -> asker[other(self)] : ABSENT);
        withdrawal[self] = (has(CONFIRMATION) -> UNSAVED : 0);
        answersDue = answersDue | (1 << self)
    }
    :: d_step { withdrawal[self] && faultsLeft > 0 -> faultsLeft--; withdrawal[self] = 0; forwarderFell[self] = 1 }
    od
}

#define isAway (!hasSession[0] && !hasSession[1])
#define isLeased (has(LEASE) && (STREAMS || !has(LEASED_ONLY)) && waits && !taken && (isAway || !has(WHILE_AWAY)))

init {
    atomic {
        run Connection(0);
        run Connection(1)
    }
    do
    :: d_step { !taken && len(unsaved) < 2 && putsLeft > 0 -> turn(1) }
    :: d_step { !taken && len(unsaved) < 2 && hasNews -> turn(0) }
    :: d_step {
        len(unsaved) > 0 ->
        unsaved ? step, saved, lastArrivedSaved, answers;
        /* A request that the log still has would wait again at the next leader, after the loss. */
        assert(step != WRONG_LOSS && (step != LOSE || saved == NOBODY));
        savedTaken = savedTaken || step == GIVE;
        for (i : 0 .. 1) {
            withdrawal[i] = (withdrawal[i] == UNSAVED && (answers & (1 << i)) -> 0 : withdrawal[i])
        }
        skip
    }
    :: d_step { restoring -> restore() }
    :: d_step {
        isLeased && leaseTicks < LEASE_TICKS ->
        leaseTicks++;
        quietTicks = (isAway && quietTicks < LEASE_TICKS -> quietTicks + 1 : quietTicks)
    }
    :: d_step {
        isLeased && leaseTicks == LEASE_TICKS ->
        for (i : 0 .. 1) {
            ended[i] = ended[i] || (STREAMS && quietTicks == LEASE_TICKS && !requestOnItsWay[i] && connection[i] != UNUSED);
            asker[i] = ABSENT
        }
        leaseTicks = 0
    }
    /* A failover. What the old leader had not saved is lost, and it can save nothing more. */
    :: d_step {
        faultsLeft > 0 ->
        faultsLeft--;
        do
        :: len(unsaved) > 0 -> unsaved ? step, terms, arrived, answers
        :: else -> break
        od;
        for (i : 0 .. 1) {
            asker[i] = ABSENT;
            hasSession[i] = 0;
            connection[i] = (STREAMS && connection[i] == OPEN -> BROKEN : connection[i]);
            requestOnItsWay[i] = (connection[i] == OPEN);
            withdrawal[i] = (withdrawal[i] -> UNSENT : 0)
        }
        taken = savedTaken;
        written = saved;
        later = 0;
        answersDue = 0;
        lastArrived = lastArrivedSaved;
        lastArrivedWritten = lastArrivedSaved;
        quietTicks = 0;
        leaseTicks = (has(FRESH_LEASE) -> 0 : leaseTicks);
        restoring = 1;
        if
        :: has(RESTORE_FIRST) -> restore()
        :: else
        fi
    }
    :: d_step { faultsLeft > 0 -> faultsLeft = 0 }
    :: d_step { putsLeft > 0 -> putsLeft = 0 }
    :: timeout -> break
    od;
    skip;
    /* Both connections have ended by now. A timeout is left to end only what the client has not closed. */
    d_step {
        assert(saved == NOBODY || (!STREAMS && (connection[saved % 2] == BROKEN || forwarderFell[saved % 2])));
        assert(saved == NOBODY || saved == lastArrived || overlapped)
    }
}
