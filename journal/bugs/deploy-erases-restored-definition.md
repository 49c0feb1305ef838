# A deploy erased a restored connector's definition

**What was wrong.** An operator tried a new cluster with a queue, undeployed it, restored a backup, and deployed that queue again. A restored connector could then not be changed or moved, nor its letters retried.

**Cause.** A layout's id is a version of the catalog, and new clusters count alike. The undeployed row kept an id that a restored layout had too.
The next deploy of that name ended by deleting the definition under the old id.

**Fix.** No id from before a restore outlives it: stopped rows take the restore's own version, which is beyond both histories. That also covers the other tables that go by a layout's id.
It does not help a cluster that 0.4.0 has restored, so `CatalogMachine` also counts a retired layout as owning no definition. No format changed.
A definition that was erased before the upgrade does not come back.

**How it was found.** By an independent model tester of disaster recovery, who predicted it from the code.
`CatalogMachineTest.aRetiredLayoutOwnsNoDefinition` and `faults/saved/deploy_erases_restored_definition.py` show it.
