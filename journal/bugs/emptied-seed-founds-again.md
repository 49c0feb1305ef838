# An emptied lone seed founded a second cluster

**Found by** an independent model tester, from what the journal admitted.

**How it showed.** Three servers with one seed and `--expect 3` were killed. The seed came back empty, with two new servers. Those three answered 404 for a queue, also after the old two had returned.

**Cause.** That start is the same as a first one: empty folders, the same command lines, and silence from everyone else. So it founds. But the old servers then dialled the seed, which is evidence, and were only refused.

**Fix.** `RivalWatch` stops the catalog of a cluster with one seed when an unknown server of another cluster dials it. Unknown ports then get 503, nothing is deployed, and `status` gives both ways on. `recover` keeps the new cluster, and that rival stops it no more.

Until an old server is back, the new cluster still answers 404, and what was deployed on it meanwhile runs on. Refusing one seed with `--expect` would end that, but also every such cluster's next restart. Three seeds, as the manual has them, found nothing while one of them has its disk.

**Tests.** `LoneSeedTest` and `faults/no_silent_loss/emptied_seed_founds_again.py`.
