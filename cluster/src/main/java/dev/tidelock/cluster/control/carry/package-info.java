/** Decides what a changed connector keeps of the one before. */
package dev.tidelock.cluster.control.carry;
