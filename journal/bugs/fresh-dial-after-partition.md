# Python and TypeScript did not dial afresh after a partition

- **Found by** an independent model reviewer of the audit's earlier runs. The manual gives the rule for all clients, and only Java had it.
- **Cause.** A partition leaves an idle connection in TCP's back-off. A new stream on it was given the 10 s of any silent stream.
- **Fix.** As in Java, a stream on a connection that was already up has 1 s to be greeted with the server's headers. Then the connection is
  replaced.
- **Cost.** A server that is over a second late with its headers gets a new connection.
- **Test.** `test_redial.py` in the conformance suite, whose stand-in server goes silent on one connection. No real partition was tried.

**Area:** clients
