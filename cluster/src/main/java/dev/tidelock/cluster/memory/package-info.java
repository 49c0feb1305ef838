/** How a server's heap is shared out. */
package dev.tidelock.cluster.memory;
