# One call that times out ends a Python or TypeScript caller, 65,536 calls later

A model that tested 0.6.0 found it, with `timed_out_call_stops_caller`.

**Cause.** A named writer keeps `done` below a put that ended as unknown, until `repeat` has heard it. A caller has no `repeat`.

**Fix.** A caller's writer holds no outcome. Its next opening would drop them anyway.

**Test.** `test_a_call_that_has_timed_out_does_not_keep_done_back`.

**Cost.** None.
