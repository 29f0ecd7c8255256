/**
 * The SQL statements of a batch: which must wait for which, which are joins that can be shared, and which an earlier
 * run has done. Start at {@code Script}.
 *
 * <pre>
 *   text --> Script --> Statement, with its Footprint --in its turn--> StatementRun --+--> JoinStatement: the caller joins and commits
 *                                                                          |          +--> Spark runs it
 *                                                                      Checkpoint
 * </pre>
 */
package io.evenjoin.spark.script;
