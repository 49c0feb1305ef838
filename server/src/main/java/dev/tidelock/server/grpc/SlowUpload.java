package dev.tidelock.server.grpc;

import java.util.concurrent.TimeUnit;

/** Notices that a stream's bytes keep arriving while no response leaves. It belongs to the stream's thread. */
final class SlowUpload {
    /** A client would have had a ping answered by then, but for its own requests before it. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private Runnable heartbeat = () -> {};

    /** Whether bytes have arrived since the last response, and when the first did. */
    private boolean uploading;

    private long sinceNanos;

    /** Has it run again and again for as long as that lasts. */
    void onSlow(Runnable action) {
        heartbeat = action;
    }

    void arrived(long nowNanos) {
        if (!uploading) {
            uploading = true;
            sinceNanos = nowNanos;
        } else if (nowNanos - sinceNanos >= SLOW_NANOS) {
            sinceNanos = nowNanos;
            heartbeat.run();
        }
    }

    void answered() {
        uploading = false;
    }
}
