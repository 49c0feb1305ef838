/** What every server knows of the cluster, its formats, and how it is edited and passed on. Start at {@link Catalog}. */
package dev.tidelock.cluster.catalog;
