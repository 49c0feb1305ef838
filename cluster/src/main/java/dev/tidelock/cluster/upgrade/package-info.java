/** Converts the connectors that releases before 0.3.0 deployed. */
package dev.tidelock.cluster.upgrade;
