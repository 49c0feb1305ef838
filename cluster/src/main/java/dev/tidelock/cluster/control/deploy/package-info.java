/** Answers the calls that begin a rollout: deploy, undeploy, purge, and those about dead letters. */
package dev.tidelock.cluster.control.deploy;
