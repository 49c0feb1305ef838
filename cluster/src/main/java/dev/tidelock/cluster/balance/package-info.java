/** Decides which leads and parts to move. It has no effect. */
package dev.tidelock.cluster.balance;
