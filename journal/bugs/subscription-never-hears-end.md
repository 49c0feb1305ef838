# A subscription never hears its session end

- **Found by** an independent model tester of the clients. Its name was opened elsewhere, and a slow Java subscriber heard nothing.
- **Cause.** Only waiting takes were told, and a full window has none. Iteration in Python and TypeScript asks the session itself.
- **Fix.** The session tells its subscription, unless a take has. Subscribing after the end throws.
- **Tests.** `subscription_never_hears_end`, and `SessionTest`.
