/**
 * Launches real Spark and HDFS daemons, for trials, tests and private networks. Start at {@code
 * node.NodeProcess} for what runs on a machine, and at {@code client.ClusterClient} for what a job
 * does. The launcher gets fixes, and no features. Each package uses only those below it:
 *
 * <pre>
 *   client   what a command needs: the status, the driver's settings, waiting for workers
 *   node     one machine's process, which supervises its daemons
 *   store    a coordinator's metadata on disk, and catching up with the others
 *   daemon   how each of Spark's and HDFS's daemons is started
 *   shim     what plugs into Spark's master, driver and executors through its private API
 *   blocks   how an executor reads the blocks of its own node
 *   layout   addresses, ports, folders and settings; finding the active master and name node
 * </pre>
 */
package io.evenjoin.cluster;
