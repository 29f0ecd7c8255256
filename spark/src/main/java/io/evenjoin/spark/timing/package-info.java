/**
 * Measures where the tasks' time goes. journal/phases.md has the method and its cost.
 *
 * <pre>
 *   executor   TimedAttempt (exact clocks) &lt;-- TaskSampler (what it waits for) --&gt; WaitReasons
 *                   |
 *                   v  with the task's result
 *   driver     MachineTimes (one sum for each host) --&gt; StageTimes --&gt; the summary and the report
 * </pre>
 */
package io.evenjoin.spark.timing;
