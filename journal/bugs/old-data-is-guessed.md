# The conversion of old data guessed twice

**Found by** a model's reading of [what the conversion left](../converting-old-data.md).

**An item passed for a token** if it had a token's bytes, or if 0.3.0 had recorded that guess, and a plain `undeploy` dropped it. Values cannot tell. But only a put port that is gone can have left such an item,
and such a port keeps its clients' marks. So where the conversion finds one, all tokens count as items. Such a connector then needs `undeploy --force`. What 0.4.0 has converted stays as it recorded it.

**A change that 0.2.0 left half installed** was finished by today's matching, which could give an item to a second buffer and leave another out. The two differed for 3 buffers in some thousands of random edits.
Keeping the old matching had been put at 900 lines, but it is today's with less evidence: no places in circuits, and half the views of the surroundings. `Succession.asInRelease02` leaves those out.

**Tests.** `ConversionTest.tokensCountAsItemsIfAPutPortIsGone` and `itemsGoWhereTheEarlierReleaseMeantThemTo`.

**Area:** upgrades
