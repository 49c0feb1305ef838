# A long key ended a Java worker

**Found by** an independent model tester of the clients. A transformer had made a key of over 50,000 characters.

**Cause.** The library read jobs with Jackson's default limit on names.

**Fix.** It has none for jobs.

**Test.** `long_key_ends_java_worker`. It has no test in its module.
