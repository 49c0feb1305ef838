/** Brings connectors back: from a backup, or afresh after {@code recover --all}. */
package dev.tidelock.cluster.control.restore;
