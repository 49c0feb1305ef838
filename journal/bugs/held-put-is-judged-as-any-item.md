# A put is refused while a fallen round still holds it

A relay failed over while a round for a put was under way, and the put timed out. The root's new mirror of the port was out of service until that round had let go.
So the question whether the put had a step supposed any item in its place. At a `lossy` before a loop with a transformer, such an item seemed to have a rival that ruled out the loss,
and the put was refused although its own item had a step. `sim/seeds polled 1428` found it.

The question now sees the request's own item whenever its port is worth waiting for. `TrueRefusalsTest` has the case.

**Area:** faithful
