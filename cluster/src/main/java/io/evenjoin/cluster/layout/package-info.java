/**
 * A cluster's addresses, ports, folders and settings, and how to find its active master and name
 * node. Start at {@link Cluster} and {@link Node}.
 */
package io.evenjoin.cluster.layout;
