package dev.tidelock.server.ports;

import com.google.common.base.CharMatcher;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.engine.Tenant;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Operation;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.security.AccessGrant;
import dev.tidelock.server.security.Grants;
import org.jspecify.annotations.Nullable;

/**
 * One client on one port, with names that have been checked, and what its token lets it do there.
 *
 * @param operation what it did or does there, if it has said. A name may have been a port of each direction.
 */
public record PortClient(
        String connector,
        String port,
        String client,
        @Nullable Operation operation,
        Open open,
        Grants grants,
        boolean mayPut,
        boolean mayTake,
        Tenant tenant) {
    static final int PORT_LENGTH = 512;
    static final int CLIENT_LENGTH = ConnectorLimits.CLIENT_NAME;

    /**
     * Checks the names, and that the token owns the client and has a right to the port. It does not look the port up,
     * so a stranger cannot learn what is deployed.
     */
    public static PortClient admit(Open open, Grants grants) {
        String address = open.getPort();
        requireName("port", address, PORT_LENGTH);
        requireName("client", open.getClient(), CLIENT_LENGTH);
        Handshake.check(open);
        int slash = address.indexOf('/');
        if (slash <= 0 || slash == address.length() - 1) {
            throw Failure.BAD_REQUEST.because("the port '" + address + "' is not of the form CONNECTOR/PORT");
        }
        if (!grants.owns(open.getClient())) {
            throw Failure.FORBIDDEN.because(
                    "the token does not own the client name '" + open.getClient() + "'; it owns " + grants.clients());
        }
        boolean mayPut = grants.allows(Operation.PUT, address);
        boolean mayTake = grants.allows(Operation.TAKE, address);
        if (!mayPut && !mayTake) {
            throw Failure.FORBIDDEN.because("the token has no right to the port '" + address + "'");
        }
        if (Seeks.of(open) != null && !mayTake) {
            throw Failure.FORBIDDEN.because("the token may not take from '" + address + "'");
        }
        return new PortClient(
                address.substring(0, slash),
                address.substring(slash + 1),
                open.getClient(),
                operation(open),
                open,
                grants,
                mayPut,
                mayTake,
                Tenant.NONE);
    }

    /** As {@link #admit(Open, Grants)}, at the server that has been shown the token. */
    public static PortClient admitBearer(Open open, AccessGrant pass) {
        PortClient admitted = admit(open, pass.grants());
        return pass.bearer() == null
                ? admitted
                : admitted.by(admitted.grants.tenantOf(admitted.connector, admitted.client));
    }

    PortClient by(Tenant opener) {
        return new PortClient(connector, port, client, operation, open, grants, mayPut, mayTake, opener);
    }

    private static @Nullable Operation operation(Open open) {
        if (open.getResume()) {
            return null;
        }
        if (!open.hasIsPutPort()) {
            return open.getAcceptsFeeds() ? Operation.TAKE : null;
        }
        return open.getIsPutPort() ? Operation.PUT : Operation.TAKE;
    }

    boolean resume() {
        return open.getResume();
    }

    boolean fits(Route route) {
        return operation == null || operation == route.operation();
    }

    /** Whether it would resume, and so end, a client of the other direction. */
    boolean mistakes(Route route) {
        return resume() && open.hasIsPutPort() && open.getIsPutPort() != (route.operation() == Operation.PUT);
    }

    public String address() {
        return connector + "/" + port;
    }

    boolean maySee(String address) {
        return grants.allowsEither(address);
    }

    public void require(Operation operation) {
        if (operation == Operation.PUT ? !mayPut : !mayTake) {
            String verb = operation == Operation.PUT ? "put to" : "take from";
            throw Failure.FORBIDDEN.because("the token may not " + verb + " '" + address() + "'");
        }
    }

    /** A redeploy can turn a port round, so the right to open it is not enough. */
    void requireRightsFor(Request request) {
        if (request.getPutsCount() > 0) {
            require(Operation.PUT);
        }
        if (request.getTakesCount() > 0 || request.hasSubscribe()) {
            require(Operation.TAKE);
        }
    }

    private static void requireName(String what, String name, int limit) {
        if (name.isEmpty()) {
            throw Failure.BAD_REQUEST.because("the request names no " + what);
        }
        int characters = name.codePointCount(0, name.length());
        if (characters > limit) {
            throw Failure.BAD_REQUEST.because(
                    "the " + what + " name has " + characters + " characters; the limit is " + limit);
        }
        if (CharMatcher.javaIsoControl().matchesAnyOf(name)) {
            throw Failure.BAD_REQUEST.because("the " + what + " name has a control character");
        }
    }
}
