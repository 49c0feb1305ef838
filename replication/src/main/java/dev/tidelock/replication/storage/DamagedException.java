package dev.tidelock.replication.storage;

import java.io.IOException;

/** Something that was once fsynced no longer reads back as it was written. */
public final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedException(String message) {
        super(message);
    }
}
