/** What the catalog's leader tells a shard's leader to do to a part. */
package dev.tidelock.cluster.shard.order;
