# Younger writers and readers passed older ones

**Since then:** Readers keep their order along a chain of routers too (`OrderTest.soAreThoseBehindAChainOfRouters`).

**Found by** two independent model testers, of the language and of steps across cuts (`faults/progress/longest_waiting_overtaken.py`). The third case was found by `StarvationTest`.

| How it showed | Cause | Fix |
|---|---|---|
| Puts at two ports were served 3, 1, 4, 2, 5 while an older one could not flow. | A port had the age of its first client, whichever client the step served. | A search that comes to a later client lets older sources go first. |
| Takes behind two levels of routers were served 1, 3, 2, 4. | An output went to the back unless its item reached all the sinks behind it. | Only a sink that the item passed over for a younger one goes to the back. |
| A reader starved while another writer drained all its router's items. | A router that is drawn into a step gives the output that the step needs. | If the drawn writer would by itself serve a reader who is older than the step's first writer, it goes first. |

Reading the code showed two more. An output's sinks were sought along 64 wires, so a reader of a wide inner router had no age, and could starve. The walk now
passes wide routers, and an output that it cannot see the end of takes its turn. And an output that is only drained had no age. It now has that of the writers whom it meets.

**Cost.** A port whose first client is blocked may be searched twice for a step.

**Left open then.** Readers behind a chain of over 30 two-way routers are served in turn, and not by age, since the walk still ends after 64 wires. An independent model reviewer showed that on a real server
with 40, and `OrderTest.evenIfTheChainIsLong` was expected to fail. A longer walk was not tried. Each router keeps the sinks behind it, so without a bound a chain's memory would grow with the square of its length.

**Test.** `OrderTest`. The cases of all three rows fail without their fixes.
