package dev.tidelock.server;

import java.io.IOException;

/** One running server: its share of the cluster, and the gRPC and HTTP doors to it. */
public final class TidelockServer implements AutoCloseable {
    private final ServerConfig config;

    private TidelockServer(ServerConfig config) {
        this.config = config;
    }

    /**
     * Returns once the server listens. It joins its cluster in the background, and {@code /readyz} tells when.
     *
     * @throws IllegalArgumentException if the settings are wrong or unsafe, with a message for people
     * @throws IOException if an address or the data folder cannot be used, likewise
     */
    @SuppressWarnings("DoNotCallSuggester")
    public static TidelockServer start(ServerConfig config) throws IOException {
        throw new UnsupportedOperationException(
                "cannot run " + new TidelockServer(config).config().id() + " yet");
    }

    public ServerConfig config() {
        return config;
    }

    /** Stops the server and keeps its data. */
    @Override
    public void close() {}
}
