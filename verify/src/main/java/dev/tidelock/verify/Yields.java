package dev.tidelock.verify;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Wiring;

/** Estimates from a connector's structure how many takes a put leads to. It is for planning, and judges nothing. */
public final class Yields {
    private final Routes routes;

    public Yields(Connector connector) {
        routes = Routes.of(connector);
    }

    /** Filters are taken to pass, and the ports behind a router to share evenly. */
    public double takesForEachPut(String putPort, String takePort) {
        Wiring wiring = routes.wiring;
        int reader = wiring.port(takePort);
        Route route =
                routes.kind(wiring.portNode(wiring.port(putPort)), Value.NULL).route();
        if (!route.arrivals().containsKey(reader)) {
            return 0;
        }
        return route.shares().stream()
                .filter(share -> share.ports().get(reader))
                .mapToDouble(share -> (double) share.most() / share.ports().cardinality())
                .reduce(1, Math::min);
    }
}
