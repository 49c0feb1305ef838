package dev.tidelock.server;

import dev.tidelock.server.api.Failure;
import dev.tidelock.server.security.Authenticator;
import java.util.UUID;

/** Lets a server into a listener on which it practises, and nobody else. */
record OwnToken(String text) {
    OwnToken() {
        this(UUID.randomUUID().toString());
    }

    String header() {
        return "Bearer " + text;
    }

    Authenticator authenticator() {
        return authorization -> {
            if (!header().equals(authorization)) {
                throw Failure.UNAUTHENTICATED.because("this listener is not for clients");
            }
            return Authenticator.OPEN.admit(authorization);
        };
    }
}
