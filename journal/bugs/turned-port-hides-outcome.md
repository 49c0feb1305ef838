# A port that changed direction hid its outcomes

- **Found by** an independent model tester of the operator's tools: `faults/exactly_once/turned_port_hides_outcome.py`. The repeat of an acknowledged put got 400 once a change had made
  its port an output, and after an undeploy only one direction of that name answered. `collect` said only "no port named" of a gone port that kept an item.
- **Cause.** The outcomes were kept, but ports were looked up by name alone: in the directory, among a layout's closed ports, and in the part that keeps them.
- **Fix.** All three look for a name and a direction. A single request's direction is that of its operation. A stream's is the new `is_put_port` of `open`, which the
  three libraries send when they reconnect. `resume` at a gone port says that what was left there comes back with the port.
- **Cost.** A request in the wrong direction now asks the catalog, and gets 503 while that has no leader. An earlier release's library does not say its direction, and
  its session [may still end with an error](turned-port-fails-old-library.md) when its port is turned round.
- **Test.** `ClosedPortsTest.andInBothDirectionsAfterAChangeHasTurnedTheirPortRound`.
