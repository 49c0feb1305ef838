# A change lost its clients' state when the catalog was recovered

**Found by** the model that built changes with open ports, by reading. An independent model checker would not accept it as a limit.

**How it showed.** The catalog was put back and recovered just as a change switched over. A reader's generation was then `FORGOTTEN`. Saved requests and the latest `done` marks travel in the same delivery.

**Cause.** Views have no definitions, and without the new one `Rollout` delivered nothing.

**Fix.** Each new part has its own definition, so its shard says which ends are its ports, and which of them save requests (`PartPorts`). If release 0.4.0 leads that shard, the change waits for its upgrade.

**Tests.** `RestoreTest.aChangeWhoseDefinitionIsLostStillPassesItsClientsOn`. No script hits that moment on real servers.

**Area:** no_silent_loss
