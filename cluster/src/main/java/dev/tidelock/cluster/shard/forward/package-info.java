/** Has a round's participants forward its cargo to the coordinator's followers. See docs/internals/forwarding.md. */
package dev.tidelock.cluster.shard.forward;
