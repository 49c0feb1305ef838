# A first take subscribed at one partition only

`take q/out --client billing`, at a `log` in four partitions, asked the partitions in turn and stopped at the first item. The name became a subscriber only there.
The others' items expired, and it got one of its seven further items. The libraries had a narrower form of it: a partition that opened after the first item had come got no take until the next call.

A first fix sent a take to every partition, and held the items back until all had answered, or for a second. A partition that was down for longer still missed the name (`down_partition_misses_subscriber.py`).

A named reader now sends `subscribe` to all its partitions, and no take until each has saved that. Waiting at every opening would let one partition that is down hold up all subscribers.
So the reader then tells each partition the whole list, and a later reader that hears the list from any one waits for none.

| Weighed | Why not |
|---|---|
| Take a `done` above 0 as the sign that the name has subscribed everywhere | A reader of a subset, or one over HTTP, says `done` too. A subscriber that has had no item says none. |
| Have a partition ask the others before it drops items | Partitions would no longer be independent, and a reader of a subset would hold the items of all. |
| Subscribe at the opening | `collect` and `forget` open a name too. |

`faults/saved/first_take_subscribes_in_part.py` and `down_partition_misses_subscriber.py` have the command, and the conformance suite the libraries.
