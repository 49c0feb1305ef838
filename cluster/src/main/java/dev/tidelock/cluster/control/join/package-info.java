/** Every server's side of the catalog: it finds or founds its cluster, and keeps its view fresh. */
package dev.tidelock.cluster.control.join;
