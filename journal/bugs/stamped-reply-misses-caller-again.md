# Replies miss their callers, if requests can reach a mailbox too

A model that tested 0.6.0 found it. Without `--key`, 7 of 8 callers never got a reply, which lay in the partition of the service's name.

`Separability` guessed which stamped port was the service's, and took none for it once all could reach a mailbox.

It no longer guesses. A way to a mailbox is safe only from a stamped port, and only unchanged and by `value.client`, or as a job's outcome. `SeparabilityTest` and `stamped_reply_misses_caller_again` show it.
