# After a restore, `describe` gives another connector's definition

A model that tested 0.6.0 found it. `Inspector` cached definitions by their layouts' ids, and a restore brings another cluster's. Its key now has the definition's digest too.
`describe_shows_other_connector_after_restore` shows it, and is a guard.
