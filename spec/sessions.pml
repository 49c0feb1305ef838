/*
 * One client's name at one port, as the engine's Generations and the server's Errand keep it.
 *
 * Two services open the name. Each makes two attempts, which may arrive at any later time, and reconnects as it likes. One
 * HTTP request reaches a server, which holds it for any time. The name may be erased once, and the leader may change.
 *
 * It checks that nothing acts once a later resume or erasure has begun, and that no session is ended by its own attempt
 * or by one of a session that it has replaced.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING          0
#define SAVED_GENERATION 1  /* a generation is in the log */
#define SHOWN            2  /* a stream that reconnects shows its generation */
#define ONE_NUMBER       3  /* all attempts of one resume have the same number */
#define REPLACED_STONE   4  /* a generation that was replaced leaves a tombstone, and cannot begin again */
#define ERASED_STONE     5  /* an erasure begins a generation */
#define AGED             6  /* a single request that shows no generation must be younger than the present one */
#define KNOWN_BEFORE     7  /* a server shows only a generation that it knew when the request came */
#define DATED            8  /* a new leader dates a generation by when it first held it */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

#define ANY 0
#define FIRST 1
#define ERASED 2
#define NOBODY 2
#define number(service, attempt) (3 + 2 * service + (has(ONE_NUMBER) -> 0 : attempt))

/* The leader's. Time counts the generations that have begun. */
byte generation = FIRST, born, time;
bool buried[7];

/* What the next leader and the request's server have heard. */
byte heldSince, known;

/* The truth, which no rule reads. */
byte owner = NOBODY;
bool replaced[2], connected[2];

inline begin(next, who) {
  if
  :: owner != NOBODY -> replaced[owner] = true; connected[owner] = false
  :: else
  fi;
  buried[generation] = has(REPLACED_STONE);
  generation = next; owner = who;
  time++; born = time; heldSince = time
}

active [2] proctype service() {
  byte me = _pid, attempts, mine;
end:
  do
  :: d_step { attempts < 2 ->
       if
       :: number(me, attempts) != generation && !buried[number(me, attempts)] ->
            assert(owner != me && !replaced[me]);
            mine = number(me, attempts); begin(mine, me); connected[me] = true
       :: else
       fi;
       attempts++ }
  :: d_step { connected[me] -> connected[me] = false }
  :: d_step { mine != ANY && !connected[me] && (mine == generation || generation == FIRST || !has(SHOWN)) ->
       connected[me] = true; assert(!replaced[me]) }
  od
}

active proctype eraser() {
  d_step { begin((has(ERASED_STONE) -> ERASED : FIRST), NOBODY) }
}

active proctype forwarder() {
  byte arrived, shown;
  do
  :: d_step { known != generation -> known = generation }
  :: d_step { arrived = time; shown = known }; break
  od;
end:
  do
  :: d_step { !has(KNOWN_BEFORE) -> shown = generation }
  :: d_step { shown != generation && (arrived >= born || !has(AGED)) -> shown = generation }
  :: d_step { shown == generation -> assert(arrived == time) }
  od
}

/* A copy that restarts, or takes a record late, dates it later. That keeps more out, and lets nothing in. */
active proctype failover() {
  d_step {
    connected[0] = false; connected[1] = false;
    generation = (has(SAVED_GENERATION) -> generation : FIRST);
    born = (has(DATED) -> heldSince : 0)
  }
}
