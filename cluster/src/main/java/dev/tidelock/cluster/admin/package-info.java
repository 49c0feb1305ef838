/** Takes an operator's call at any server: answers it from many servers, or passes it to the catalog's leader. */
package dev.tidelock.cluster.admin;
