/** An HDFS client that avoids the data nodes of failing machines, and finds the active name node without a time-out. */
package io.evenjoin.resilience.hdfs;
