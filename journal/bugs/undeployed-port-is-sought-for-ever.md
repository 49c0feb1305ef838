# A waiting call outlived its connector

**Found by** the conformance test in which a worker must fail once its connector is undeployed (`test_workers.py`). A plain reader hung alike.

**Cause.** A session believes that its port is gone after being told so for 5 s, and any redirect began that wait anew. While it searches it also asks the
followers, about once a second, and they redirect it to the leader. So with three servers the wait never ended.

**Fix.** Only a redirect from the server that rejected the session takes the rejection back, in all three libraries.

**Area:** clients
