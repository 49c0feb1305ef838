/*
 * The loans of one take port, as the engine's Lender, Borrower and Closings make them.
 *
 * Three fragments lie on a path: the root, a middle one, and the port's home. A put may come at each, and needs one of the takes,
 * which may time out. Offers sum up what has changed, so a fragment may never hear of a loan. A link's session may end though
 * both sides live, for a while or for good, and any leader may change. A round is one message, since rounds.pml has the rest.
 *
 * It checks that each take has one outcome, that the root's rounds fall short only after a fault, and that no younger put passes
 * one that has settled down to wait at the root. When nothing more can happen, no step is enabled and no take is closing. Loans
 * cannot go round for ever, since their number is bounded.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING          0
#define HOLDER_PLANS     1  /* the home uses the port only while it holds it */
#define CLOSING          2  /* only the holder ends a take that has timed out */
#define DISMISSAL        3  /* the holder dismisses a take for which it has no step */
#define WATCHING         4  /* a put that lacks a take has the port watched */
#define REVOKED_SHARE    5  /* the home refuses the share of a fragment below the holder */
#define REVOKED_VERDICT  6  /* and ignores its verdict */
#define STANDING_ASK     7  /* a fragment that loses a loan counts as asking */
#define FALLING_BACK     8  /* a loan ends with its holder's link */
#define FRESH_WISH       9  /* a new session's mirror has wished for nothing */
#define ROOT_FIRST      10  /* a new leader lends the port to the root */
#define CHECKED_SHARE   11  /* the home checks a share against its real state */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

#ifndef TAKES
#define TAKES 2
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
/* Whether the lower fragments have steps. If not, the root borrows the port for good. */
#ifndef SHARED
#define SHARED 1
#endif
/* Whether every take may time out, and the middle's put may go. If not, only the first take may. */
#ifndef BRIEF
#define BRIEF 0
#endif
#define MOST_LOANS (6 * (TAKES + FAULTS))

#define ROOT 0
#define MIDDLE 1
#define HOME 2

#define NONE 0
#define WATCH 1
#define ASK 2

#define YES 1
#define NO 2

#define AWAY 0
#define WAITS 1
#define IN_ROUND 2
#define SERVED 3

mtype = { WISH, WITHDRAWAL, SHARE, VERDICT }
/* Holder, loan, position, limit, closing, vote. */
chan up[2] = [1] of { byte, byte, byte, byte, bit, byte }
/* A wish has a want and the loan that it gives up. The others have a take's number. */
chan down[2] = [2] of { mtype, byte, byte }

/* The home's. The takes from `position` to below `limit` wait. */
byte holder = HOME, loan, position, limit, interest[2], vote[2]
bit closing, unoffered[2], linked[2] = 1

/* Each borrower's mirror. */
byte seenHolder[2] = HOME, seenLoan[2], seenPosition[2], seenLimit[2], cursor[2], want[2], returned[2]
bit seenClosing[2]

byte put[3], faults
/* The root's put has done all that it can to get the next take. */
bit owed

#define due(f) (linked[f] && (interest[f] == ASK || (interest[f] == WATCH && position < limit)))
#define highest (due(ROOT) -> ROOT : (due(MIDDLE) -> MIDDLE : HOME))

#define holds(f) (seenHolder[f] == f && seenLoan[f] != returned[f])
#define hasStep(f) (put[f] == WAITS && cursor[f] < seenLimit[f] && seenHolder[f] >= f)
#define wanted(f) ((!SHARED && f == ROOT) || hasStep(f) -> ASK : (put[f] == WAITS && has(WATCHING) -> WATCH : NONE))
#define spare(f) (holds(f) && wanted(f) != ASK && put[f] != IN_ROUND)
#define unwished(f) (!holds(f) && wanted(f) > want[f])

inline changed() {
  unoffered[ROOT] = 1
  unoffered[MIDDLE] = 1
}

inline lend() {
  holder = highest
  if
  :: holder != HOME -> interest[holder] = NONE
  :: else
  fi
  loan++
  assert(loan <= MOST_LOANS)
  changed()
}

inline review() {
  if
  :: highest < holder || (holder != HOME && !linked[holder] && has(FALLING_BACK)) ->
    if
    :: holder != HOME && has(STANDING_ASK) -> interest[holder] = ASK
    :: else
    fi
    lend()
  :: else
  fi
}

inline settle(take) {
  assert(take == position && position < limit)
  position++
  closing = 0
  changed()
}

inline serve(f, take) {
  assert(f == ROOT || !owed)
  owed = 0
  settle(take)
}

/* What was on its way is lost, and phase 2 finds out what became of the round. */
inline endSession(f) {
  do
  :: nempty(up[f]) -> up[f] ? _, _, _, _, _, heard; vote[f] = (heard -> heard : vote[f])
  :: nempty(down[f]) -> down[f] ? _, _, _
  :: empty(up[f]) && empty(down[f]) -> break
  od
  put[f] = (put[f] != IN_ROUND -> put[f] : (vote[f] == YES -> SERVED : WAITS))
  want[f] = (has(FRESH_WISH) -> NONE : want[f])
  heard = 0; vote[f] = 0; returned[f] = 0; cursor[f] = 0
  seenHolder[f] = HOME; seenLoan[f] = 0; seenPosition[f] = 0; seenLimit[f] = 0; seenClosing[f] = 0
  unoffered[f] = 1
}

/* One borrower, and the home's side of the link to it. */
active [2] proctype link() {
  byte f = _pid, first, second, heard
  mtype kind
end:
  do
  :: atomic { put[f] == AWAY && (SHARED || f == ROOT) -> put[f] = WAITS }
  :: atomic { put[f] == WAITS && f == MIDDLE && BRIEF -> put[f] = SERVED }  /* or withdrawn */
  :: atomic { linked[f] && unoffered[f] && nfull(up[f]) ->
      up[f] ! holder, loan, position, limit, closing, vote[f]
      unoffered[f] = 0; vote[f] = 0 }
  :: atomic { up[f] ? seenHolder[f], first, seenPosition[f], seenLimit[f], seenClosing[f], heard ->
      want[f] = (first != seenLoan[f] && seenHolder[f] == f -> NONE : want[f])
      put[f] = (heard == YES -> SERVED : (heard == NO -> WAITS : put[f]))
      if
      :: cursor[f] < seenPosition[f] || heard || (first != seenLoan[f] && put[f] != IN_ROUND) -> cursor[f] = seenPosition[f]
      :: else
      fi
      seenLoan[f] = first; first = 0; heard = 0 }
  :: atomic { holds(f) && hasStep(f) && nfull(down[f]) ->
      down[f] ! SHARE, cursor[f], 0
      cursor[f]++; put[f] = IN_ROUND }
  :: atomic { holds(f) && seenClosing[f] && cursor[f] == seenPosition[f] && !hasStep(f) && has(DISMISSAL) && nfull(down[f]) ->
      down[f] ! VERDICT, cursor[f], 0
      cursor[f]++ }
  :: atomic { linked[f] && (spare(f) || unwished(f)) && nfull(down[f]) ->
      returned[f] = (holds(f) -> seenLoan[f] : returned[f])
      want[f] = wanted(f)
      down[f] ! WISH, want[f], returned[f] }
  :: atomic { want[f] == WATCH && wanted(f) == NONE && nfull(down[f]) -> want[f] = NONE; down[f] ! WITHDRAWAL, 0, 0 }
  :: atomic { down[f] ? kind, first, second ->
      if
      :: kind == WISH && (holder != f || second == loan) ->
        interest[f] = (first > interest[f] -> first : interest[f])
        if
        :: holder == f -> lend()
        :: else -> review()
        fi
      :: kind == WITHDRAWAL -> interest[f] = NONE
      :: kind == SHARE ->
        if
        :: (holder >= f || !has(REVOKED_SHARE)) && (first == position || !has(CHECKED_SHARE)) -> serve(f, first); vote[f] = YES
        :: else -> assert(f != ROOT || faults > 0); vote[f] = NO
        fi
        unoffered[f] = 1
      :: kind == VERDICT && first == position && closing && (holder >= f || !has(REVOKED_VERDICT)) -> settle(first)
      :: else
      fi
      kind = 0; first = 0; second = 0 }
  /* The borrower's leader changes, or a link further up breaks, and the home does not notice. */
  :: atomic { faults < FAULTS -> faults++; owed = owed && f != ROOT; endSession(f) }
  /* The home suspects the borrower, which may be heard again. */
  :: atomic { faults < FAULTS && linked[f] -> faults++; owed = owed && f != ROOT; endSession(f); linked[f] = 0; review() }
  :: atomic { !linked[f] && put[f] != SERVED -> linked[f] = 1; review() }
  :: atomic { !linked[f] && put[f] != SERVED -> put[f] = SERVED }
  od
}

active proctype home() {
  byte heard
  do
  :: atomic { limit < TAKES -> limit++; changed(); review() }
  :: atomic { position < limit && !closing && (BRIEF || position == 0) -> closing = 1; changed() }
  :: atomic { put[HOME] == AWAY && SHARED -> put[HOME] = WAITS }
  :: atomic { put[HOME] == WAITS && position < limit && (holder == HOME || !has(HOLDER_PLANS)) ->
      put[HOME] = SERVED; serve(HOME, position) }
  :: atomic { closing && put[HOME] != WAITS && (holder == HOME || !has(CLOSING)) -> settle(position) }
  :: atomic { !owed && put[ROOT] == WAITS && position == limit && linked[ROOT] && !unoffered[ROOT] &&
        len(up[ROOT]) + len(down[ROOT]) == 0 && !spare(ROOT) && !unwished(ROOT) -> owed = 1 }
  /* The home's leader changes. The takes are repeated, and the loans are forgotten. */
  :: atomic { faults < FAULTS ->
      faults++
      endSession(ROOT); endSession(MIDDLE)
      holder = HOME; loan = 0; closing = 0
      interest[ROOT] = (has(ROOT_FIRST) -> ASK : NONE); interest[MIDDLE] = NONE
      review() }
  :: timeout -> break
  od
  assert(!closing)
  assert(position == limit || (put[ROOT] != WAITS && put[MIDDLE] != WAITS && put[HOME] != WAITS))
}
