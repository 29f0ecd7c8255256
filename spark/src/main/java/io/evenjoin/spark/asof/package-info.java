/**
 * Recognises as-of joins in Spark's plans: its own {@code AsOfJoin}, and a window or an aggregate that picks the
 * nearest row of an inequality join. Start at {@code FirstRows}.
 */
package io.evenjoin.spark.asof;
