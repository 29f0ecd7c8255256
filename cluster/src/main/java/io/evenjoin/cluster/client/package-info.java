/**
 * What a command needs from a cluster: its status, a driver's settings, waiting for workers, and
 * starting or stopping local nodes. Start at {@link ClusterClient}.
 */
package io.evenjoin.cluster.client;
