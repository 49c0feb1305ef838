# An emptied lone seed founded a second cluster

**Found by** an independent model tester, from what the journal admitted.

**How it showed.** Three servers with one seed and `--expect 3` were killed. The seed came back empty, with two new servers. Those three answered 404 for a queue, also after the old two had returned.

**Cause.** That start is the same as a first one: empty folders, the same command lines, and silence from everyone else. So it founds. But the old servers then dialled the seed, which is evidence, and were only refused.

**Fix.** `RivalWatch` stops the catalog of a cluster with one seed when an unknown server of another cluster dials it. Unknown ports then get 503, nothing is deployed, and `status` gives both ways on. `recover` keeps the new cluster, and that rival stops it no more.

That left 404s while no old server was back (`--alone`). Only something that an operator does once can tell the two starts apart, and every new cluster has such a thing: its first deploy.
Until then, a cluster of several servers with one seed answers 503 at every port, and says why. No command line changes.

**What is left.** After a deploy on the second cluster, as by a service that deploys whenever it starts, the 404s are back, and what was deployed runs on (`--alone --deploy`). Admin calls such as `describe` find no connector even before.
A seed that founds nothing without a new command would end both, but no cluster could then be started with one seed as before. That was not built. Three seeds, as the manual has them, found nothing while one of them has its disk.

**Tests.** `LoneSeedTest` and `faults/no_silent_loss/emptied_seed_founds_again.py`.
