# An emptied lone seed founded a second cluster

**Found by** an independent model tester, from what the journal admitted.

**How it showed.** Three servers with one seed and `--expect 3` were killed. The seed came back empty, with two new servers. Those three answered 404 for a queue, also after the old two had returned.

**Cause.** That start is the same as a first one: empty folders, the same command lines, and silence from everyone else. The seed counted the servers that called on it, and founded at three.

**Tried and failed.** 0.5.0 stopped such a cluster when a server of the first dialled it, and answered 503 until its first deploy. After a deploy, as by a service that deploys whenever it starts, the 404s were back. Both were guesses about which of two equal starts this is.

**Fix.** One seed founds no cluster of several servers. It waits until another server brings it the catalog, so a cluster that has one seed still starts. A new one names two or three, as the manual and `up` always did.
If the seed's folder has the catalog's only copy, it needs an answer from every other member that the folder names.

**What is left.** A server with neither `--seeds` nor `--expect` is a cluster of one, and founds one on an empty disk. It lets nobody in.

**Tests.** `LoneSeedTest` and `faults/no_silent_loss/emptied_seed_founds_again.py`.
