/**
 * The long-running process of one machine, which supervises its daemons. Start at {@link
 * NodeProcess}.
 */
package io.evenjoin.cluster.node;
