# A first take subscribed at one partition only

`take q/out --client billing`, at a `log` in four partitions, asked the partitions in turn and stopped at the first item. The name became a subscriber only there.
The others' items expired, and it got one of its seven further items. The libraries had a narrower form of it: a partition that opened after the first item had come got no take until the next call.

`Opened` now says that the port is a log's. A named reader's first take then goes to every partition, and no item is handed over until all have answered, or for a second.
The surplus stays under the name, and is nobody else's.

Taking ahead at every port would have needed no flag, but the command would then keep items of a queue from other readers.

What is left: a reader that ends while a partition has never been in reach is no subscriber there. One that only iterates or subscribes sends its takes as each partition opens, and does not wait for the others.

`faults/saved/first_take_subscribes_in_part.py` has the command, and the conformance suite the libraries.
