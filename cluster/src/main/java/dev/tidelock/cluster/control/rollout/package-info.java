/** Takes a connector through the states of its row, with a class for each operation. */
package dev.tidelock.cluster.control.rollout;
