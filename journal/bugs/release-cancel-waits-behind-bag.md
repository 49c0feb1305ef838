# In `examples/release`, no cancel works once the bag is out of memory

A model that tested this release filled the quay's bag with large requests that nothing fitted. No cancel took effect after that, though cancels are what would clear the bag.

Each cancel followed the approved requests that were on their way to the bag, so as not to miss one. Those could not get in. Now a cancel goes to the quay at once, and a second time in its turn, through a fifo.
`release_cancel_waits_behind_bag` shows it. A request that is still in that fifo is cancelled once it gets into the bag.
That remains open (`--newest`). Remembering cancelled keys in a pool would not help, since the request still waits behind others. Putting each request into the bag at once, with approvals as a fourth pool, would, but needs another way to be late.
