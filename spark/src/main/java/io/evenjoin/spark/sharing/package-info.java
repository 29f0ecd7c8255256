/**
 * Runs several writes that join the same tables on the same key as one join. Start at {@code SharedWrite}.
 *
 * <pre>
 *   JoinShape of each job --> WidestJoin --> scan, route, join --> SharedSink --+--> SharedWriter: encoded once, copied to each job
 *                                                                               +--> NarrowerJoin --> SharedWriter
 *                                                                               +--> a job's own projection and writer
 * </pre>
 */
package io.evenjoin.spark.sharing;
