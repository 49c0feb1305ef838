# In a ring, a step waits for a site that it does not touch

**Found by** an independent model tester who tried to break [the fix for bystanding sites](bystanding-site-blocks-steps.md) (`faults/far_bystander_slows_near_steps.py`). It is open, and no fix has been tried.

**How it shows.** Three sites send to each other. A put between two that are 2 ms apart takes about 350 ms if the third is 80 ms away, against 67 to 104 ms with 0.2.0.

**Cause, from reading.** The tree of a ring is now a path, so a round's messages go through the third site. Sending them over a direct wire would end most of it.
