# New connections lay unread for seconds

- **Found by** the audit, as finding 24, which was first put down to a starved client. An independent model checker of unreleased work traced it with `strace`.
- **How it showed.** A `lossy` lost items, and low puts passed a high one, while the waiting request lay in the server's socket. With the audit on three busy cores,
  `presences` had 463 requests unread for over 1 s, some for 4.9 s, and four such steps before any fault.
- **Cause.** Netty's native listener accepts one connection in each cycle of its loop, whatever its limit says. Cycles are longest when most clients connect.
- **Fix.** A cycle accepts for 4 ms, and at least eight (`AcceptQuota`).
- **Failed attempt.** A fixed 128 stopped a cold server's loop for 1.3 s with TLS handshakes.
- **Cost.** A cycle can be longer by those handshakes. A starved server can still read a request late.
- **Test.** `AcceptQuotaTest`, which counts one connection without the fix.

**Area:** progress
