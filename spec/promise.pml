/*
 * A copy that restarts without the third, on the strength of a promise, as replication's Pairing, Custody and Gate run it.
 * gate.pml shows that a start is safe if its floor covers all that the copy has acknowledged. This shows that it does.
 *
 * Entries and votes are one count here. The copy forgets everything at each crash, and a holder may forget at any time.
 * A promise that is on its way to a holder may arrive at any later time, also after a restart of either.
 *
 * With -DOWN=1 the witness is the memory of the copy's own machine, which a revocation always reaches. The copy may start
 * on another machine, and come back. Only that keeps the memory from being enough by itself: see -DMOVES=0.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING        0
#define KEEPS_WORD     1  /* while it has a promise, the copy deals only with its partner */
#define BOTH_VOUCH     2  /* a start needs the witness as well as the partner */
#define CONFIRMED      3  /* a promise binds until a holder has confirmed its revocation */
#define TICKET         4  /* a holder takes a promise only with the ticket of its present slot */
#define START_VOIDS    5  /* the second pass of every start clears the partner's slot of all but a promise that it keeps */
#define STANDS_IN      6  /* the floor includes the promise's position */
#define INHERITS       7  /* a copy is bound by the promise that its start has left standing */
#define ONE_TOLD       8  /* a copy that stops tells only its partner, so it cannot start with the third alone */
#define WITNESSED      9  /* a copy that has crashed needs a promise, since its disk may be old */
#define HOLDER_FREES  10  /* a copy that has lost both holders stays bound, so they must not fail together */
#define PARTNER_TOO   11  /* a start needs the partner's word as well as the witness's, so not both of the pair may crash */
#define FORGETS       12  /* a partner that has crashed does not take up what its machine remembers */
#define START_MARK    13  /* with -DRECALLS=1, it does, if its disk has the mark of the start that left that memory */
#define UNTIL_LED     14  /* and it drops that again once it follows a leader */

/* RECALLS is a design that is not built. It is not asked to be safe while both disks of the pair are old. */
#ifndef RECALLS
#define RECALLS 0
#endif
#ifndef OWN
#define OWN 0
#endif
#ifndef MOVES
#define MOVES 1
#endif
#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

#define PARTNER 0
#define WITNESS 1
#define DEALS 2
#define PROMISES 2
#define TICKETS 3

byte acknowledged, partnerKnows, thirdKnows;
bool open = true, leaving, revoking;
byte promise, made;
byte position[PROMISES + 1];
bool witnessed[PROMISES + 1];
byte held[2], ticket[2];
byte lodging[2], lodgingTicket[2];
byte floor;
bool asked;
byte kept;
bool thirdHolds;
bool elsewhere;
byte leftBehind;
bool markedSince, partnerIsOld;

#define reaches(holder) (holder == PARTNER || !elsewhere)

inline clear(holder) { held[holder] = 0; ticket[holder]++ }

inline make(withWitness) {
  made++; promise = made; revoking = false;
  position[made] = acknowledged; witnessed[made] = withWitness
}

active proctype copy() {
end:
  do
  :: d_step { open && !leaving && acknowledged < DEALS -> acknowledged++; partnerKnows = acknowledged }
  :: d_step { open && !leaving && acknowledged < DEALS && (promise == 0 || !has(KEEPS_WORD)) ->
       acknowledged++; thirdKnows = acknowledged }
  :: d_step { open && !leaving && promise == 0 && made < PROMISES -> make(true) }
  :: d_step { open && !leaving && made < PROMISES -> leaving = true; make(false); thirdHolds = !has(ONE_TOLD) }
  :: d_step { promise != 0 && !leaving && revoking && !has(HOLDER_FREES) -> promise = 0; revoking = false }
  :: d_step { promise != 0 && !leaving && !revoking -> revoking = true; promise = (has(CONFIRMED) -> promise : 0);
       if
       :: OWN && !elsewhere -> held[WITNESS] = 0; lodging[WITNESS] = 0
       :: else
       fi }
  :: d_step { open -> open = false; leaving = false; revoking = false; promise = 0 }
  :: d_step { !open && !asked && OWN && MOVES -> elsewhere = !elsewhere }

  /* The first pass hears the third copy, or else the holders. */
  :: d_step { !open && !asked -> asked = true; floor = thirdKnows; thirdHolds = false }
  :: d_step { !open && !asked && held[PARTNER] != 0 &&
         (!witnessed[held[PARTNER]] || (reaches(WITNESS) && held[WITNESS] == held[PARTNER]) || !has(BOTH_VOUCH)) ->
       asked = true; floor = (has(STANDS_IN) -> position[held[PARTNER]] : 0);
       kept = (witnessed[held[PARTNER]] -> held[PARTNER] : 0) }
  :: d_step { !open && !asked && reaches(WITNESS) && held[WITNESS] != 0 && !has(PARTNER_TOO) ->
       asked = true; floor = position[held[WITNESS]]; kept = held[WITNESS] }
  :: d_step { !open && !asked && !has(WITNESSED) -> asked = true }
  :: d_step { !open && !asked && thirdHolds && !elsewhere -> assert(position[made] >= acknowledged || thirdKnows >= acknowledged) }
  :: d_step { !open && asked -> asked = false; floor = 0; kept = 0 }
  :: d_step { !open && asked && ticket[PARTNER] < TICKETS ->
       if
       :: has(START_VOIDS) -> held[PARTNER] = (held[PARTNER] == kept -> kept : 0); ticket[PARTNER]++
       :: else
       fi;
       assert(floor >= acknowledged || partnerKnows >= acknowledged || partnerIsOld);
       if
       :: OWN && !elsewhere ->
            thirdHolds = false; held[WITNESS] = (held[WITNESS] == kept -> kept : 0); lodging[WITNESS] = 0
       :: else
       fi;
       promise = (has(INHERITS) -> kept : 0);
       open = true; asked = false; floor = 0; kept = 0 }
  od
}

active [2] proctype holder() {
  byte me = _pid - 1;
end:
  do
  :: d_step { promise != 0 && !revoking && reaches(me) && (me == PARTNER || witnessed[promise]) ->
       lodging[me] = promise; lodgingTicket[me] = ticket[me] }
  :: d_step { lodging[me] != 0 && (lodgingTicket[me] == ticket[me] || !has(TICKET)) -> held[me] = lodging[me] }
  :: d_step { promise != 0 && revoking && reaches(me) && ticket[me] < TICKETS -> clear(me); promise = 0; revoking = false }
  :: d_step { ticket[me] < TICKETS -> clear(me) }

  /* The partner goes on from another machine, and later from the first again. */
  :: d_step { me == PARTNER && MOVES && (RECALLS || !has(FORGETS)) && ticket[me] < TICKETS ->
       leftBehind = held[me]; markedSince = RECALLS && has(START_MARK); clear(me) }
  :: d_step { me == PARTNER && leftBehind != 0 && witnessed[leftBehind] && !markedSince ->
       held[me] = leftBehind; leftBehind = 0 }

  /* It comes back with the old folder that it left there, and catches up. From then on the copy's disk may be the old one. */
  :: d_step { me == PARTNER && leftBehind != 0 && witnessed[leftBehind] && markedSince ->
       held[me] = leftBehind; leftBehind = 0; partnerIsOld = true }
  :: d_step { me == PARTNER && partnerIsOld && !asked ->
       partnerIsOld = false; held[me] = (has(UNTIL_LED) -> 0 : held[me]) }
  od
}
