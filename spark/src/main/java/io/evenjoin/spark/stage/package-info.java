/**
 * Runs stages as ordinary Spark jobs, keeps their load even, and reports their progress. Start at {@code Scheduler}, which
 * belongs to the application, and {@code StageRunner}, which belongs to one join.
 *
 * <p>When an executor dies, Spark reruns its tasks and lost map output. A {@code Stage} is submitted again only if Spark
 * gives it up, or if all its tasks are being declined. Nothing but the progress line waits for Spark's listener bus.
 *
 * <pre>
 *   Stage --> PlacedRdd --> Spark's scheduler --> TaskEvents --> StageProgress --> Timeline
 * </pre>
 */
package io.evenjoin.spark.stage;
