/**
 * Lets an executor read the blocks of its own node from their files, and not through the data node, a socket and two
 * ciphers. journal/less-work-for-each-machine.md has the gain, and why HDFS's own two ways do not serve.
 */
package io.evenjoin.cluster.blocks;
