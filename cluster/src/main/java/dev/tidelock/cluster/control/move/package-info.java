/** Moves running parts between shards, for operators and for the balancer. */
package dev.tidelock.cluster.control.move;
