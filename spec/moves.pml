/*
 * One part moves from a source shard to a target, as the engine's Departure and Arrival move it and the catalog's
 * Relocation orders it.
 *
 * Each shard has a log, and a leader whose memory runs ahead of it. A failover goes back to the log, and ends the
 * session of the link, with all that was on its way. The part's state is the number of steps that it has taken. The
 * catalog may call the move off at any time, may lose its leader, and then tries again. Its orders may come late.
 *
 * It checks that the part never runs at both ends, that it starts at the target with exactly the steps that the source
 * saved, that some log always has it, and that whenever the catalog is at rest it names the one shard that has it.
 * Rounds are not here: to the other parts a move is a failover, which rounds.pml and pledges.pml cover.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING        0
#define FED_CHANGES    1  /* every change after the copy follows it */
#define SEALED         2  /* a part that has left takes no step */
#define SAVED_SEAL     3  /* the target is told to start only when the seal is saved */
#define FRESH_COPY     4  /* a new session begins the copy again */
#define SAVED_START    5  /* the source reports arrival only when the start is saved */
#define NO_WAY_BACK    6  /* a part that has left is not kept */
#define SAVED_KEEP     7  /* the answer to that order waits for the log */
#define SOURCE_DECIDES 8  /* the catalog calls nothing off without that answer */
#define FENCED_ORDERS  9  /* a shard that has had an order ignores those of earlier stages */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/* spec/check sets STEPS, FAULTS and STAMPS. */

#define ABSENT 0
#define FILLING 1
#define RUNNING 2
#define LEFT 3
typedef Shard { byte stage; byte steps; byte fence };
Shard source, sourceLog, target, targetLog;
#define copy(to, from) to.stage = from.stage; to.steps = from.steps; to.fence = from.fence
#define same(one, other) (one.stage == other.stage && one.steps == other.steps && one.fence == other.fence)

#define FIRST 0
#define CHANGE 1
#define START 2
chan link = [STEPS + 2] of { byte, byte };
bit sending;    /* the source's leader has a departure */
bit fed;        /* it has sent the copy in this session */
bit startSent;
bit arrived;    /* it has heard that the start is saved */

#define RESTING 0
#define MOVING 1
#define STAYING 2
#define SETTLING 3
byte stage = RESTING, stamp;
bit atTarget;   /* what the layout says */
bit secondOrder; /* the first order of the stage has been answered */

/* For each kind of order, the stamp of the latest that was given. It may arrive any number of times. */
#define EXPECT 0
#define SEND 1
#define KEEP 2
#define TURN_AWAY 3
#define REMOVE 4
byte given[5];
#define admits(shard, order) (given[order] > 0 && (given[order] >= shard.fence || !has(FENCED_ORDERS)))
#define obeyed(shard, order) (given[order] == stamp && shard.fence == stamp)
#define raise(shard, order) shard.fence = (given[order] > shard.fence -> given[order] : shard.fence)

byte faults, kind, steps;

inline enter(next) {
  stage = next; stamp++; secondOrder = 0
}

inline endSession() {
  do
  :: nempty(link) -> link ? _, _
  :: empty(link) -> break
  od;
  startSent = 0;
  fed = fed && !has(FRESH_COPY)
}

active proctype world() {
  source.stage = RUNNING;
  sourceLog.stage = RUNNING;
end:
  do
  :: atomic {
    if
    /* The source. */
    :: source.steps < STEPS && (source.stage == RUNNING || (source.stage == LEFT && !has(SEALED))) && nfull(link) ->
       source.steps++;
       if
       :: fed && has(FED_CHANGES) -> link ! CHANGE, 0
       :: else
       fi
    :: sending && !fed && nfull(link) -> link ! FIRST, source.steps; fed = 1
    :: fed && source.stage == RUNNING -> source.stage = LEFT
    :: fed && !startSent && source.stage == LEFT && (sourceLog.stage == LEFT || !has(SAVED_SEAL)) && nfull(link) ->
       link ! START, 0; startSent = 1
    :: fed && !arrived && (targetLog.stage == RUNNING || (target.stage == RUNNING && !has(SAVED_START))) -> arrived = 1
    :: sending && source.stage == RUNNING -> sending = 0; fed = 0
    :: !same(source, sourceLog) -> copy(sourceLog, source)

    /* The target. */
    :: nempty(link) ->
       link ? kind, steps;
       if
       :: target.stage == FILLING && kind == FIRST -> target.steps = steps
       :: target.stage == FILLING && kind == CHANGE -> target.steps++
       :: target.stage == FILLING && kind == START -> target.stage = RUNNING
       :: else
       fi;
       kind = 0; steps = 0
    :: !same(target, targetLog) -> copy(targetLog, target)

    /* Faults. */
    :: faults < FAULTS ->
       faults++; copy(source, sourceLog); endSession(); fed = 0; arrived = 0; sending = source.stage == LEFT
    :: faults < FAULTS -> faults++; copy(target, targetLog); endSession()
    :: faults < FAULTS -> faults++; endSession()
    :: faults < FAULTS && secondOrder -> faults++; secondOrder = 0

    /* Orders arrive. */
    :: admits(target, EXPECT) ->
       raise(target, EXPECT); target.stage = (target.stage == ABSENT -> FILLING : target.stage)
    :: admits(source, SEND) -> raise(source, SEND); sending = source.stage != ABSENT
    :: admits(source, KEEP) ->
       raise(source, KEEP);
       if
       :: source.stage == RUNNING || (source.stage == LEFT && !has(NO_WAY_BACK)) ->
          source.stage = RUNNING; sending = 0; fed = 0
       :: else
       fi
    :: admits(target, TURN_AWAY) ->
       raise(target, TURN_AWAY);
       if
       :: target.stage == FILLING -> target.stage = ABSENT; target.steps = 0
       :: else
       fi
    :: admits(source, REMOVE) -> raise(source, REMOVE); source.stage = ABSENT; sending = 0; fed = 0

    /* The catalog gives orders, and hears the answers of those that are saved. */
    :: stage == RESTING && !atTarget && stamp < STAMPS -> enter(MOVING)
    :: stage == MOVING -> given[(secondOrder -> SEND : EXPECT)] = stamp
    :: stage == MOVING && obeyed(targetLog, EXPECT) && targetLog.stage == FILLING -> secondOrder = 1
    :: stage == MOVING && ((obeyed(targetLog, EXPECT) && targetLog.stage == RUNNING) || (obeyed(sourceLog, SEND) && arrived)) ->
       atTarget = 1; enter(SETTLING)
    :: stage == MOVING && stamp < STAMPS -> enter(STAYING)
    :: stage == STAYING -> given[(secondOrder -> TURN_AWAY : KEEP)] = stamp
    :: stage == STAYING && obeyed(sourceLog, KEEP) && sourceLog.stage == RUNNING -> secondOrder = 1
    :: stage == STAYING && obeyed(source, KEEP) && source.stage == RUNNING && !has(SAVED_KEEP) -> secondOrder = 1
    :: stage == STAYING && !has(SOURCE_DECIDES) -> secondOrder = 1
    :: stage == STAYING && !secondOrder -> enter(MOVING)
    :: stage == STAYING && obeyed(targetLog, TURN_AWAY) && targetLog.stage == ABSENT -> enter(RESTING)
    :: stage == SETTLING -> given[REMOVE] = stamp
    :: stage == SETTLING && obeyed(sourceLog, REMOVE) -> enter(RESTING)
    fi;

    assert(target.stage != RUNNING || (source.stage != RUNNING && sourceLog.stage != RUNNING));
    assert(target.stage != RUNNING || target.steps == sourceLog.steps);
    assert(sourceLog.stage != ABSENT || targetLog.stage == RUNNING);
    assert(stage != RESTING || atTarget || (sourceLog.stage == RUNNING && targetLog.stage == ABSENT));
    assert(stage != RESTING || !atTarget || (sourceLog.stage == ABSENT && targetLog.stage == RUNNING))
  }
  od
}
