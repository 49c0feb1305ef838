/** One server's part in a cluster. This package is the API, with {@link RunningMember}, which puts the others together. */
package dev.tidelock.cluster;
