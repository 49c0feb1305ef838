/* Participants finish a round without the fragment that planned it; see ../cut-off-rival.md.
 *
 * A plans two rounds on B's writer. The first gives its item to A's reader or to C's, and the second to C's. A round between B and C is
 * committed once both have saved a vote for it and the round before is committed, and whoever sees that may say so. One that is asked
 * before it has voted refuses for good. A may be cut off at any moment. Each line is one saved record, and messages may take any time.
 *
 *   ASKS_FIRST  A gives such a round up only when a participant has refused it.
 *   NOT_BEHIND  B does not vote for it while a step of A's own is in doubt before it.
 *
 *   spin -DASKS_FIRST=1 -DNOT_BEHIND=1 -run peers-finish.pml
 */
mtype = { NONE, YES, NO, COMMIT, ABORT };

bool toA;              /* The first round is a step of A's own. */
bool sent[2], cut;
mtype voteB[2] = NONE, voteC[2] = NONE;
mtype atA[2] = NONE, atB[2] = NONE, atC[2] = NONE;

#define OWN(r)      (r == 0 && toA)
#define AFTER(at, r) (r == 0 || at[0] == COMMIT)
#define VOID(at, r)  (r == 1 && at[0] == ABORT)
#define BOTH(r)     (voteB[r] == YES && voteC[r] == YES)
#define REFUSED(r)  (voteB[r] == NO || voteC[r] == NO)
#define AGREE(x, y) (x == NONE || y == NONE || x == y)

proctype round(byte r) {
  do
  :: atomic { !cut && !sent[r] && (r == 0 || sent[0]) -> sent[r] = true }

  /* Votes, and refusals of one who is asked first. */
  :: atomic { sent[r] && voteB[r] == NONE && (r == 0 || voteB[0] == YES) &&
              !(NOT_BEHIND && r == 1 && toA && atB[0] == NONE) -> voteB[r] = YES }
  :: atomic { sent[r] && voteB[r] == NONE -> voteB[r] = NO }
  :: atomic { sent[r] && voteC[r] == NONE && !OWN(r) -> voteC[r] = YES }
  :: atomic { sent[r] && voteC[r] == NONE && !OWN(r) -> voteC[r] = NO }

  /* A decides, and tells the others. */
  :: atomic { !cut && atA[r] == NONE && AFTER(atA, r) && (BOTH(r) || (OWN(r) && voteB[r] == YES)) -> atA[r] = COMMIT }
  :: atomic { !cut && atA[r] == NONE && sent[r] && (OWN(r) || !ASKS_FIRST || REFUSED(r) || VOID(atA, r)) -> atA[r] = ABORT }
  :: atomic { !cut && atB[r] == NONE && atA[r] != NONE -> atB[r] = atA[r] }
  :: atomic { !cut && atC[r] == NONE && atA[r] != NONE -> atC[r] = atA[r] }

  /* B and C ask each other. */
  :: atomic { atB[r] == NONE && !OWN(r) && BOTH(r) && AFTER(atB, r) -> atB[r] = COMMIT }
  :: atomic { atB[r] == NONE && (REFUSED(r) || VOID(atB, r)) -> atB[r] = ABORT }
  :: atomic { atC[r] == NONE && atB[r] != NONE -> atC[r] = atB[r] }
  :: timeout -> break
  od
}

init {
  byte r;
  if :: toA = true :: toA = false fi;
  atomic { run round(0); run round(1) }
  if :: cut = true :: skip fi;
  _nr_pr == 1;
  for (r : 0 .. 1) {
    assert(AGREE(atA[r], atB[r]) && AGREE(atB[r], atC[r]) && AGREE(atA[r], atC[r]));
    /* C's reader waits for no site but B's. */
    assert(voteC[r] != YES || atC[r] != NONE)
  }
}
