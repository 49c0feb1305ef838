# A pause stopped a cut-off site's queue, or slowed its next failover

**Found by** an independent model tester of recent fixes. [The fix for absent servers](absent-server-vouches-for-backups.md) caused both bugs: their scripts pass on the earlier commit 36974966.

**How it showed.** A `durability: site` queue's site was cut off from the catalog.

| Script in `faults/` | What happened | Cause |
|---|---|---|
| `caught_up_backup_stops_cut_site.py` | One copy was put back and caught up, the leader was killed, and the third stood still for 8 s. The two then served nothing until the cut healed. | Only the catalog could clear a folder that was put back. Once its note of service had lapsed, the server counted for nothing. |
| `paused_leader_slows_later_failover.py` | The leader and one or both followers stood still for 8 s, and it led on. A failover 10 s later took 4.2 s. | Only a new leader took its bearings. So this one never had a note again, and its followers could get none. |

**Fix.** A server that has had a note, or a confirmed view, at any time since it started counts as one with its own folder. Two such servers need not wait 3 s for the catalog's, since that wait is for disks that were
rolled back, and theirs were not. What left the shard earlier is in the views that they took. What left it later needed two copies, and so one of them. One alone is still too few.

A leader whose note has lapsed also takes its bearings again, by the same rule as a new one, and serves meanwhile. Without that, a follower that restarts would get no note.

The queue now serves 0.5 s after the copy wakes. The failover takes 0.1 s, or 0.4 s right after the pause.

**Cost.** One more small call to each copy, when a shard takes its bearings.

**Limit.** This is kept in memory, since the seal is for the whole folder and a note for one shard. A server that was put back and restarts again, with no leader to follow and the third server away, waits for the catalog.

**Tests.** `RestoreTest.aServerThatWasPutBackAndHasFollowedALeaderVouchesForItsShard` and `aLeaderWhoseBearingsHaveLapsedTakesThemAgain`. Only the second script, with `--rest 0`, shows that two such servers do not wait.
