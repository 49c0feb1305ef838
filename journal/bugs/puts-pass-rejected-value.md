# Puts pass rejected value

- **Found by** an independent model tester. Puts passed a rejected value, each a number too low, and the example then put a line twice.
- **Cause.** The newest put's number was freed even if others waited for room, or came before the caller had looked.
- **Fix.** A rejection ends the writer if it has a name, or if a put waits for room.
- **At first** the Python example then ended at the error, before its earlier lines were put. It now waits for them.
- **Elsewhere.** TypeScript tells of a value that is too large, or no JSON, only by its promise, so later calls took its number too. The same rule now holds there.
- **Cost.** A named writer must be opened again after any rejection. An unnamed one still goes on if nothing waits.
- **Test.** `puts_pass_rejected_value`, and the conformance tests `test_no_put_…`.
