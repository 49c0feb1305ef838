# A job with one try runs twice after a server goes back to 0.6.0

A model that tested upgrades found it, before the release. Since [first attempts wait in buffers](../attempts-on-their-way.md), their rows said that no take had got them. A leader of 0.6.0 read that as a lost retry, and gave the job again for free.

A first attempt's standing is now a sixth mark, which 0.6.0 ignores. Its fifth says that it counts. `SilentWorkerTest` and `rollback_repeats_only_try` show it.
