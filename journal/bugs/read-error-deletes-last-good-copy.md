# A passing read error deletes the only good copy

A model found it by reading 0.6.0, and another showed it. Four of five disks were rolled back, and the fifth was replaced. Its reads failed for 25 s, and its server deleted it with no report.

`ReplacedCopy` took any failure to read for the reason of the replacement. `SetAsideFolders` had the same mistake in a milder form: it remembered one failed read for good, and so never stopped the shard.

A copy is now deleted only once its shard is shown to cover it. After an error both read it again, and a damaged one stays. Either is reported meanwhile, so a bad disk can cost a `dismiss`.
`ReplacedCopyTest` and `read_error_deletes_last_good_copy` show it.
