# An open writer keeps its old route after a change

A model that reviewed 0.6.0 found it. A change with the same count and key routed a port otherwise. An open writer's results were then ignored, or its cancels missed.

The epoch stands only for the count and the key, and the server checked neither tickets nor ports whose writers must name the partition.

A new epoch would have ended every generation at all ports. Instead the server checks each put by the port's present routing. A writer that routes at a port where none can is known by its epoch, and is rejected.
So the first put that would go astray ends the session. `RouteCheckTest` and `open_writer_keeps_old_route` show it.
