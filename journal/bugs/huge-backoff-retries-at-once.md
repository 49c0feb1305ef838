# A huge backoff retries at once

- **Found by** an independent model tester. After a `RetryLater` of 2^29 s, all five tries ran within 3 s.
- **Cause.** The cluster refuses a `retryMs` over 3,650 days, and the worker then reported a plain error.
- **Fix.** All three workers cut the delay to that.
- **Tests.** `huge_backoff_retries_at_once`, and `test_a_delay_past_the_longest_still_postpones`.
