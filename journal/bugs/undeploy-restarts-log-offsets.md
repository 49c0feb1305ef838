# A plain `undeploy` restarted a log's offsets

- **Found by** a model that tested 0.6.0, with `faults/no_silent_loss/undeploy_restarts_log_offsets.py`.
- **How it showed.** Once its items had expired, a log could be undeployed without `--force`. After the next deploy a subscriber got offset 0 again, with an item that its filter excluded.
- **Cause.** `undeploy` counted only items.
- **Fix.** It asks for stakes too, as a change does. See [one answer for each kind of state](../lasting-state.md).
- **Cost.** To undeploy a log that has been used takes `--force`.
- **Test.** `LastingStateTest`, at `LOG`.
