package dev.tidelock.model;

import org.jspecify.annotations.Nullable;

/**
 * One line of a placement file.
 *
 * @param nodes names of nodes of the main component; {@code *} is a wildcard and brackets are literal
 * @param durability {@code "site"} to keep all three copies at {@code site}, or null for one at each site
 * @param spread whether each matching node runs on a different machine, as far as machines last
 */
public record PlacementRule(
        String nodes, @Nullable String site, @Nullable String durability, boolean spread) {}
