# A partition that was deployed again got the first one's settings

- **Found by** a model that read the code, and shown with `returning_partition_gets_firsts_settings`.
- **How it showed.** Partition 0 alone kept its history for 1 s, and the others for 30 days. Partition 1 was undeployed, and came back with the whole. Its steps were gone after a second.
- **Cause.** A partition that does not run has no settings, so the deploy took those of the first that ran.
- **Fix.** Where those that run differ in a setting that the deploy leaves out, it is refused and asks for that, as a new division already was.
- **Test.** The script.
