# A closing writer ends the sessions that share its name

**Found by** an independent model tester of [the fix for puts behind an upload](close-behind-upload-leaves-put.md), which caused it. The other session got `SUPERSEDED`, and nothing was lost.

**Cause.** The close resumes the name to end its waiting puts, and a session that did not resume has the same generation.

**Still open.** No fix has been tried. In 0.4.0 the same close cancelled the other session's put.

**Test.** `closing_writer_ends_sharing_successor`, expected to fail.
