# A mailbox sends a burst to `unclaimed` while its takes wait

A model that used 0.6.0 made 60 calls at once through a mailbox with 10 places, and got no reply to 123 of 300. The mailbox sorted its whole inlet before it served any take.

It now notes with each item which takes of its name came before it. If the item finds its name full while one of those waits, sorting pauses until that is served. A later take makes no room, as before.
An item does not expire beside a waiting take either. `MailboxTest` and `burst_passes_waiting_caller` show it. Each item costs one more look-up.
