# Puts pass rejected value

- **Found by** an independent model tester. Puts passed a rejected value, each a number too low, and the example then put a line twice.
- **Cause.** The newest put's number was freed even if others waited for room, or came before the caller had looked.
- **Fix.** A rejection ends the writer if its name is resumed, or if a put waits for room.
- **Cost.** A named writer must be opened again after any rejection. An unnamed one still goes on if nothing waits.
- **Test.** `faults/clients/puts_pass_rejected_value.py`.
