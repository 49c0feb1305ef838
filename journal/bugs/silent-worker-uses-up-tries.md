# A silent worker uses up tries (open)

- **Found by** an independent model tester: `faults/clients/silent_worker_uses_up_tries.py`. With one of two workers frozen, 12 of 100 jobs failed unseen.
- **Cause.** Its takes stay live for 20 s, and get the same job again after each lease.
- **Not yet tried.** Once a lease expires, the port could pass over that worker's takes until it speaks.
