# One service read another's items in the history

**Found** by a model that tested 0.6.0. Two tokens had `cli-*`, as the manual advises. One put without a name, and the other found the item in `history`.

**Cause.** An answer showed whatever a token's patterns matched, and the patterns of throwaway names are the same for all.

**Fix.** Those patterns show nothing in `history` or `why` (`Grants.listedClients`). Every other call that lists names needs an admin.
A token that learns such a name, as from a stamp, could still read its kept items. So a port now notes which service has used a throwaway name (`Effect.Tenancy`), and refuses others, also at a closed port or a feed.
A service is told by its grants and not by its token, since tokens are renewed.

**Test.** `TenantsTest`, and `history_shows_other_services_items.py` and `throwaway_name_shows_its_items.py` in `faults/security`.

**Cost.** A token that is no admin no longer sees its own unnamed operations in the history, which does not record tokens. The note is a new format, so it waits for level 4.
