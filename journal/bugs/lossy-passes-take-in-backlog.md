# A cut `lossy` lost items past a take that waited in its leader's inbox

**Since then:** Both cases of the script pass, and other connectors no longer wait (`InboxTest.aFloodAtALossyHoldsBackNoOtherConnectorsFramesOrRequests`).

**Found by** an independent model tester of the core (`faults/delayed_or_refused/lossy_passes_take_in_backlog.py`). [The inbox's turns](cancel-flood-stalls-neighbour.md) caused it, and no release had it.

**How it showed.** Another port of the connector was flooded with takes. Items that were put up to 25 s after a take at the `lossy` were lost.

**Cause.** Other shards' frames had a turn of their own, and overtook the take. So the shard kept confirming that no take waited.

**Fix.** A frame follows all earlier requests of the connectors that have a port whose absence can be a step's reason (`Engine.canBeReason`).

**Left open then.** The script as the tester wrote it loses one item in place of 22, in seven runs of nine. Its take is the first of its name through that server, and after so long a wait it must pass the inbox again to show its generation.
A put's frame gets in between. With `--known`, six runs of six lose nothing. A first guess was that the take and the frame met in one turn, but the engine sees a take at once.
To end it, a take would have to count before it has shown that it was not replaced, or keep its place in the inbox. Neither was built. Release 0.2.0 loses nothing there, and serves nothing for 60 s.

**Set aside.** A frame that followed every request would let any flood stall all steps across shards. Frames mix connectors, so they cannot take their connector's turn.

**Cost.** While a connector with a `lossy` or a priority is flooded, its neighbours' steps across shards wait, as in 0.2.0. That was a known issue.

**Tests.** `InboxTest.aFrameFollowsTheRequestsWhoseAbsenceItMayAskAbout`. `aFloodAtALossyHoldsBackNoOtherConnectorsFrames` was expected to fail.

**Saved promptly, in 0.4.0.** With generations nothing was lost, but the take still lay behind the flood, unsaved, and was answered after 20.2 s. Now a connector's saving ports have a share of the inbox to themselves,
and only their requests are followed by frames and by the connector's other requests. The take is answered after 3.7 s, of which the script itself waits 3 s. A share for each client was rejected, since a flood
from many clients would then crowd out other connectors. So a flood at a saving port still delays the requests behind it there, though no later request or frame passes them.
