# A held put fired again once its tombstone had gone

**Found by** an independent model tester of stale requests (`faults/exactly_once/held_put_outlives_tombstone.py`).

**How it showed.** A paused follower held a put, which its client repeated before it erased its name. Over 1,024 other names resumed at the port, and the leader
was killed or the connector moved. The put fired again.

**Cause.** A new leader dated the tombstones that had been pushed out by the first erasure among the rest. With only resumes left, it took none to be lost.

**Failed attempt.** It dated them by when its copy first held the newest tombstone. After a move that is the time of the move, and no other copy could vouch for
a request. So 36 of 1,500 fresh puts got 503 in `faults/exactly_once/request_in_move_is_superseded.py`, and one in `faults/exactly_once/new_name_is_superseded.py`.

**Fix.** A port that may have lost tombstones always keeps an erasure among the rest. When there is none, it writes one of nobody.

**Cost.** One of the port's tombstones.

**Since replaced** by [watermarks](lost-tombstones-let-puts-in.md). This fix left three holes, and [turned a new name away](request-in-move-is-superseded.md) after a move.

**Test.** `GenerationsTest.andWhenOnlyTombstonesOfResumesAreLeft`.
