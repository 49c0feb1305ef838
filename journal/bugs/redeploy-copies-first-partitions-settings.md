# A redeploy gave all partitions the settings of the first

- **Found by** a model that tested the fixes to 0.6.0, with `faults/operations/redeploy_copies_first_partitions_settings.py`.
- **How it showed.** One partition had a shorter history. A deploy of the whole without `--history` shortened the others' too. No release had this.
- **Cause.** The [settings that a deploy leaves out](redeploy-drops-settings.md) came from the first partition.
- **Fix.** Each partition keeps its own. A new division is refused while they differ in a setting that it does not name.
- **Cost.** None.
- **Test.** The script, which is a guard.
