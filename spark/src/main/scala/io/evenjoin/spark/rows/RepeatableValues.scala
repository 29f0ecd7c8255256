package io.evenjoin.spark.rows

import org.apache.spark.sql.catalyst.expressions.{Expression, ExpressionWithRandomSeed, MonotonicallyIncreasingID}

/** Values that follow from a row's position, and that two queries of one DataFrame are expected to agree on. */
object RepeatableValues {

  /** A DataFrame fixes the seeds. Other nondeterministic expressions include the counters of Delta's `MERGE`. */
  def isRepeatable(expression: Expression): Boolean = !expression.deterministic && expression.exists {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID => true
    case _ => false
  }
}
