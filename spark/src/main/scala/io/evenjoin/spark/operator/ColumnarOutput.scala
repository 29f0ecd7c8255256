package io.evenjoin.spark.operator

import io.evenjoin.spark.rows.OutputVectors
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{ColumnarRule, ColumnarToRowExec, SparkPlan}
import org.apache.spark.sql.types.{DataType, StringType}

/**
 * Makes a join that feeds Spark's operators hand them columnar batches, which their generated code reads in place.
 *
 * The operator cannot say so from the start: Spark would then convert its inputs to columns too, and put a conversion
 * between it and our own write or aggregate.
 */
object ColumnarOutput extends ColumnarRule {
  private val FeedsSpark = TreeNodeTag[Unit]("evenjoin.feedsSpark")

  def allowFor(join: SparkPlan): SparkPlan = {
    join.setTagValue(FeedsSpark, ())
    join
  }

  override def postColumnarTransitions: Rule[SparkPlan] = _.transformUp {
    case join: EvenJoinExec
        if join.getTagValue(FeedsSpark).nonEmpty && !join.columnar && join.output.map(_.dataType).forall(isColumnar) =>
      val columnar = join.copy(columnar = true)
      columnar.copyTagsFrom(join)
      ColumnarToRowExec(columnar)
  }

  /** If Spark's own join takes over after a bad value, its rows must become columns too. Spark cannot do that for a string with a collation. */
  private def isColumnar(dataType: DataType): Boolean =
    OutputVectors.supports(dataType) && (dataType == StringType || !dataType.isInstanceOf[StringType])
}
