/**
 * What happens when Spark computes a side again: the watch on caches, broadcasts and shared shuffles, and the
 * new plan after a failure. Start at {@code SideReruns} and {@code SparksRun}.
 */
package io.evenjoin.spark.rerun;
