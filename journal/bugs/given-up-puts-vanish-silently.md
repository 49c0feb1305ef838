# A given-up site's acknowledged puts vanished, and `status` said Healthy

**Found by** a model that ran the open fault cases and read what came after.

**How it showed.** A site that `recover` had given up served while it was cut off. When it returned, 449 acknowledged puts lay in copies that were set aside. `status --check` passed.

**Cause.** Setting a copy aside only logged a warning.

**Fix.** The server [compares the copy with its shard](../set-aside-copies.md), and the catalog keeps a report until `dismiss`.

**Tests.** `SetAsideCopiesTest` and `faults/no_silent_loss/given_up_site_serves_again.py --alone`.
