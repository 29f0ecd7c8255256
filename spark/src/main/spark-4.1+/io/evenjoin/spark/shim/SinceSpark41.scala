package io.evenjoin.spark.shim

import org.apache.spark.sql.catalyst.expressions.{CollationKey, EvalMode, Expression, NumericEvalContext}
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.execution.joins.HashJoin

/** What Spark 4.1 added or changed. `src/main/spark-4.0` and `src/main/spark-3.5` have the same for those lines. */
object SinceSpark41 {

  /** A sum that fails on overflow, whatever the session's mode. */
  def ansiSum(value: Expression): Sum = Sum(value, NumericEvalContext(EvalMode.ANSI))

  def evalMode(sum: Sum): EvalMode.Value = sum.evalContext.evalMode

  /** The keys as a hash join compares them: by their collation. Nothing if Spark would not hash them. */
  def hashKeys(left: Seq[Expression], right: Seq[Expression]): Option[(Seq[Expression], Seq[Expression])] =
    Option.when(Joins.canHash(left, right))(HashJoin.normalizeJoinKeys(left, right))

  /** Replaces each string that has a collation, at any depth, by bytes that are equal if the strings are. */
  def collationKey(key: Expression): Expression = CollationKey.injectCollationKey(key)

  private object Joins extends JoinSelectionHelper {
    def canHash(left: Seq[Expression], right: Seq[Expression]): Boolean = hashJoinSupported(left, right)
  }
}
