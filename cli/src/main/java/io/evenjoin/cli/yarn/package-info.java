/**
 * YARN's cluster mode, in which a command runs in a container of the cluster, and the user's process only waits for it.
 */
package io.evenjoin.cli.yarn;
