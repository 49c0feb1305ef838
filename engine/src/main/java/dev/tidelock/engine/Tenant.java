package dev.tidelock.engine;

/**
 * The service that opens a throwaway name. Many tokens may use such names, so each belongs to the first that does.
 *
 * @param isConfined whether it may open only its own, as all but an admin
 */
public record Tenant(long id, boolean isConfined) {
    /** For any other name, and for a cluster without credentials. */
    public static final Tenant NONE = new Tenant(0, false);
}
