# A relay counted a large item against itself

**Found by** the run of all fixed cases. In `large_item_breaks_relay`, none of three groups of 16 MiB came, over 29 relays.

**Cause.** The relaying server's pool held the item for the tunnel, and was asked for it again by the stream. After 1 s it evicted the tunnel to make that room.
Release 0.4.0 then sent the item, and needed five relays. Since [clients leave a dead way](dead-way-delays-put.md) after about 1 s, they began again before it came.

**Fix.** What the tunnel has let in is sent without asking again, as at the leader. All three now come over one relay.

**Test.** That script, which is now a guard.
