/**
 * Runs one stage of a join as an ordinary Spark job, keeps its load even, and reports its progress. Start at
 * {@code StageRunner}.
 *
 * <p>When an executor dies, Spark reruns its tasks and lost map output. {@code StageRunner} submits the stage again
 * only if Spark gives it up, or if all its tasks are being declined. Nothing but the progress line waits for Spark's
 * listener bus.
 *
 * <pre>
 *   StageRunner --> PlacedRdd --> Spark's scheduler --> TaskEvents --> StageProgress --> Timeline
 * </pre>
 */
package io.evenjoin.spark.stage;
