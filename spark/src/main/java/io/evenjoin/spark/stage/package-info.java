/**
 * Runs one stage of a join as an ordinary Spark job, keeps its load even, and reports its progress. Start at {@code StageRunner}.
 *
 * <p>When an executor dies, Spark reruns its tasks and lost map output. {@code TaskPlacement} stops preferring that executor, and
 * {@code StageRunner} submits the stage again only if Spark gives it up.
 *
 * <pre>
 *   StageRunner --> PlacedRdd --> Spark's scheduler --> TaskEvents --+--> TaskPlacement --> PlacedRdd, at each launch
 *                                                                    +--> StageProgress --> Timeline
 * </pre>
 */
package io.evenjoin.spark.stage;
