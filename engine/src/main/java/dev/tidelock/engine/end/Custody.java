package dev.tidelock.engine.end;

/** Where an end's holder is in the region's tree. Only the holder plans on an end, and times its requests out. */
public enum Custody {
    HERE,
    ABOVE,
    BELOW,
    /** In a mesh, at any other fragment. */
    BESIDE
}
