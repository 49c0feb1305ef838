# A take was refused while its partner's ballots were recalled

**Area:** delayed_or_refused

A client whose [ballots](../../docs/internals/ballots.md) are recalled offers nothing until the coordinator's copies have come. The coordinator took that for an empty port, and refused a take that timed out just then, though the client's puts were waiting.
One of 1,500 seeds of `sim/seeds gates` found it. No release had this.

Such a client's lane now says that it has more, as a buffer does whose next item is on disk. `BallotsTest.aTakeIsNotRefusedWhileItsPartnersBallotsAreRecalled` has the case.
