# `--keep OLD=NEW` put the items elsewhere

**Found by** an independent model tester of 0.5.0 (`kept_items_skip_named_buffer`).

**How it showed.** A queue became two fifos with an auditor between them, and the flag named the first. The items went to the second, and the auditor never saw them.

**Cause.** The name only picked the row, whose items were then packed towards its reader. The difference named the row too, and all its readers.

**Fix.** [The items go to the named buffer](../logged-heirs.md), or the change is refused. The difference is written from the record of heirs, buffer by buffer.

**Tests.** That script, `FlagsTest` and `ShownHeirsTest`.
