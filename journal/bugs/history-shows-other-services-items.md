# One service read another's items in the history

**Found** by a model that tested 0.6.0. Two tokens had `cli-*`, as the manual advises. One put without a name, and the other found the item in `history`.

**Cause.** An answer showed whatever a token's patterns matched, and the patterns of throwaway names are the same for all.

**Fix.** Those patterns show nothing in `history` or `why` (`Grants.listedClients`). Every other call that lists names needs an admin.

**Test.** `TenantsTest`, and `faults/security/history_shows_other_services_items.py`.

**Cost.** A token that is no admin no longer sees its own unnamed operations in the history, which does not record tokens.
