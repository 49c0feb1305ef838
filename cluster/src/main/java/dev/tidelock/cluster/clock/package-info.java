/** The time of day by which a server dates steps. */
package dev.tidelock.cluster.clock;
