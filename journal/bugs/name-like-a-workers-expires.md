# A name that only began like a worker's expired

Servers erased every name that began with `tmp-ephemeral-`, 10 s after its last session. That included a durable name such as `tmp-ephemeral-disk`, one that had resumed, and one that
was used over HTTP. A repeat of its put then fired a second time, also after `forget`.

A name now expires only if it has a worker's length too, and a stream gave it its generation without resuming. That generation was already saved, so no format changes.
Refusing the prefix to all others was the alternative, but would have shut out names that earlier releases have stored.

`faults/exactly_once/name_like_a_workers_expires.py` showed four doubles in four puts. The quick test is in `BlankClientsTest`.
