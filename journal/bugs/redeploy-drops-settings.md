# A redeploy without the flags ended the history and the limit on bytes

- **Found by** a model that tested 0.6.0, with `faults/operations/redeploy_drops_settings.py`.
- **How it showed.** A change that left out `--history` or `--max-bytes` succeeded. Later steps were missing from the history, and puts passed the limit.
- **Cause.** A deploy could not tell a setting that was left out from one that was turned off.
- **Fix.** The request names only the chosen settings, and the catalog's leader takes the others from the running connector, under its lock. `none` ends one.
- **Cost.** A script that ended a setting by leaving it out must say `none`. While a server of 0.6.0 takes the call or leads the catalog, the flags must still be repeated.
- **Test.** `ChosenSettingsTest`.
