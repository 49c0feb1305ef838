/*
 * One client's name at one port, as the engine's Generations keeps it.
 *
 * Two services open the name. Each makes two attempts, which may arrive at any later time, and reconnects as it likes. One
 * HTTP request is sent, and arrives any number of times. The name may be erased once, and the leader may change.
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
#define FOLLOWS          6  /* a resume shows the generation that it replaces */
#define CARRIED          7  /* a single request keeps the generation with which it was sent */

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
byte generation = FIRST, time;
bool buried[7];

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
  time++
}

active [2] proctype service() {
  byte me = _pid, attempts, mine, follows = FIRST, sent;
end:
  do
  :: d_step { attempts < 2 && follows != generation -> follows = generation; sent = time }
  :: d_step { attempts < 2 ->
       if
       :: number(me, attempts) != generation && !buried[number(me, attempts)] && (follows == generation || !has(FOLLOWS)) ->
            assert(owner != me && !replaced[me] && sent == time);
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

active proctype request() {
  byte sent, shown;
  d_step { sent = time; shown = generation };
end:
  do
  :: d_step { !has(CARRIED) -> shown = generation }
  :: d_step { shown == generation -> assert(sent == time) }
  od
}

active proctype failover() {
  d_step {
    connected[0] = false; connected[1] = false;
    generation = (has(SAVED_GENERATION) -> generation : FIRST)
  }
}
