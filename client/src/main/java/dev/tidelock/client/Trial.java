package dev.tidelock.client;

/** Which rule the pacers follow just now. */
public final class Trial {
    public static volatile int rule;

    private Trial() {}
}
