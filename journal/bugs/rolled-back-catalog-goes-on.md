# A rolled-back catalog is reported, but goes on

A model saw it once in the last check of 0.6.0, and another repeated it. Four of the catalog's five disks went back, and the fifth was replaced. When it returned, its copy was reported, but deploys went on.

Only a saved view could stop the catalog, and a server saves some facts up to 5 s late. `SetAsideFolders` exempted the catalog from the rule that a former copy disputes its shard.

The exemption is gone, and such a report stops the catalog until `recover`. `ReplacedCopyTest` and `rolled_back_catalog_goes_on` show it.
