package dev.tidelock.engine;

/** What a new part gets of the old ones. A change sends two portions, so that the old ports stay open while the large one travels. */
public enum Portion {
    /** Everything, from parts whose ports are closed. The new part then runs. */
    ALL,
    /** What cannot change in a drained part: items, cells and outcomes. The new part then waits for {@link #CLIENTS}. */
    STOCK,
    /** The rest, from frozen parts: names, generations, dones and saved requests. The new part is then paused. */
    CLIENTS
}
