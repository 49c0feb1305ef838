# All heavy readers stay at one follower

A model found it in the counters of 80 small machines under Quaymark at 800,000. A follower of the hottest `manifest` sent its readers 78 MB a second, and then 152 for 100 s, while the other follower sent none.

A reader got its follower when its [feed](../follower-delivery.md) began, and kept it for as long as the feed worked. When one follower was slow for a few seconds, its two readers went to the other, and nothing brought them back.

Each steady reader now asks once a second whether another follower has more than one and a half readers' bytes less. One goes there at a time, and ever more rarely if that follower keeps failing, since the leader sends the reader's items until the new feed keeps up.

On the 80 machines a follower whose host took 0.8 of its two cores then kept one reader of four. Each try with a second one failed, and cost the leader a few lapses, so the pause grew.

[`readers_stay_at_one_follower.py`](../../faults/progress/readers_stay_at_one_follower.py) pauses a follower. Afterwards the two fed 0 and 4 readers, and now feed 2 and 2. `FollowersTest` and `ReaderReliefTest` have the rules.

**Area:** progress
