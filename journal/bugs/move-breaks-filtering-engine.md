# A move broke the engine of a fragment that filters

**Found by** an independent model tester. Five of 20 moves cost the shard its leader.

**Cause.** Steps of dropped puts are counted when a round's verdict is heard, and the count was saved later in the turn. A move could seal the part in between, and the count was then written to a part that was gone.

**Fix.** A part saves its count before each change of stage, and never once it has left or ended.

**Test.** `FoldsTest.aFragmentMovesWhileItsFilterDropsPuts`, and `move_breaks_filtering_engine`.
