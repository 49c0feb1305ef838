# A put fired after a quick `resume`

**Found by** an independent model tester who tried to break [the first fix](put-fires-after-resume.md) (`faults/exactly_once/put_fires_after_quick_resume.py`).

**How it showed.** A server was paused and sent a put. 30 ms later its client resumed elsewhere. The put fired when the server woke.

**Cause.** The server dated what it read by its own ticks. Those place the start of a stall only to within 0.2 s, and miss one of under 0.5 s.

**Fix.** It also asks the kernel how long ago the connection's bytes came, which is right to 10 ms through any stop of the process or thread. The ticks remain
for a machine that stood still as a whole, and for systems other than Linux.

**Cost.** One system call for each HTTP request.

**Test.** `SocketsTest`, and the script with `--stall 2` and `--stall 0.3`.

**Set aside.** Dating every request by the last tick. A put that is sent just after its `resume` would then get 503, unless each `resume` waited 0.2 s.
