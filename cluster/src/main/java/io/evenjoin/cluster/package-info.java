/**
 * Launches real Spark and HDFS daemons, for trials, tests and private networks. Start at {@code node.NodeProcess} for a
 * machine's side, and at {@code client.ClusterClient} for a job's. Each package uses only those below it:
 *
 * <pre>
 *   client   what a command needs: the status, copies, waiting for workers
 *   node     one machine's process, which keeps its daemons running
 *   store    a coordinator's disk, and catching up with the others
 *   daemon   how each of Spark's and HDFS's daemons is started
 *   layout   addresses, ports, folders and settings; who leads now
 * </pre>
 */
package io.evenjoin.cluster;
