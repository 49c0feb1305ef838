# A token for one port saw other tenants' buffers

**Found by** a model tester who used the product as a firm that reads one port of a shared connector.

**How it showed.** Its `why` listed another firm's buffer and backlog. Reading on from there showed more: `/metrics` gave any token every connector's figures, and a tenant's `status` had free text that can name any connector.

**Cause.** Each call checked its caller, but only two cut down their answers, each in its own way.

**Fix.** `Visibility` [builds each such answer anew](../credentials.md#what-a-token-sees) from what the grants cover.
A later try found one more way: a put that was refused beside a stored item got the expression's error, which for `b[a]` is that item. A refusal is an outcome, and the same for every token, so it now leaves such a cause out.

**Tests.** `TenantsTest`, which walks every admin method, `VisibilityTest` and `faults/security/tenant_sees_other_tenants.py`.
