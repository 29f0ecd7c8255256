package io.evenjoin.spark.rerun

import io.evenjoin.spark.plan.{ComparedSums, TagSharedSides}
import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Alias, AttributeSet, Cast, Expression, RoundBase, UnsafeProjection, UnsafeRow, XXH64}
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.types.{DoubleType, FloatType}

/** Records the rows of each shuffle that may have several readers, and may come out differently; see [[SideReruns]]. */
object ChecksumSharedShuffles extends ColumnarRule {
  override def postColumnarTransitions: Rule[SparkPlan] = _.transformUp {
    case shuffle: ShuffleExchangeExec if !shuffle.child.isInstanceOf[ChecksumRowsExec] && mayBeShared(shuffle) =>
      shuffle.withNewChildren(Seq(ChecksumRowsExec(shuffle.child)))
  }

  private def mayBeShared(shuffle: ShuffleExchangeExec): Boolean = PlannedShuffles.queryOf(shuffle).exists(TagSharedSides.mayDifferBetweenUses)
}

/** Reports a checksum of each partition's rows, in any order. Only newer versions of Spark keep one, and only if asked. */
final case class ChecksumRowsExec(child: SparkPlan) extends RowCheckExec {
  @transient private[rerun] lazy val checksums = new MapChecksums(sparkContext)

  override protected def doExecute(): RDD[InternalRow] = {
    val (columns, reporter, inexact) = (output, checksums.reporter, sumsOfDoubles)
    val rounded = Some(columns.map(column => if (inexact.contains(column)) Cast(column, FloatType) else column)).filter(_ != columns)
    child.execute().mapPartitionsWithIndex { (mapper, rows) =>
      val rounding = rounded.map(UnsafeProjection.create(_, columns))
      var sum = 0L
      rows.map { row =>
        // A shuffle takes only unsafe rows.
        val bytes = if (rounding.isEmpty) row.asInstanceOf[UnsafeRow] else rounding.get(row)
        sum += XXH64.hashUnsafeBytes(bytes.getBaseObject, bytes.getBaseOffset, bytes.getSizeInBytes, 0)
        row
      } ++ {
        reporter.report(mapper, sum)
        Iterator.empty
      }
    }
  }

  /**
   * The columns that count only as floats, since their last digits depend on the order in which this stage gets its rows.
   * A sum that the query uses twice is not among them, and its partial sums only if it is rounded at once.
   */
  private def sumsOfDoubles: AttributeSet = {
    var found = AttributeSet.empty
    child.foreachUp { node =>
      val sums = Seq(node).collect { case aggregate: BaseAggregateExec => aggregate.aggregateExpressions }.flatten
        .filter(each => ComparedSums.addsDoubles(each.aggregateFunction))
      if (sums.nonEmpty && (!logical(node).exists(TagSharedSides.isUsedAgain) || roundsItsSums(node)))
        found ++= AttributeSet(sums.flatMap(_.aggregateFunction.inputAggBufferAttributes))
      if (sums.nonEmpty && isUsedOnce(node)) found ++= AttributeSet(sums.map(_.resultAttribute))
      found ++= AttributeSet(node.expressions.collect { case alias: Alias if alias.references.exists(found.contains) => alias.toAttribute })
    }
    found.filter(_.dataType == DoubleType)
  }

  private def isUsedOnce(aggregate: SparkPlan): Boolean = logical(aggregate).exists(TagSharedSides.isUsedOnce)

  private def roundsItsSums(aggregate: SparkPlan): Boolean = logical(aggregate).exists(_.expressions.forall(hidesLastDigits))

  private def hidesLastDigits(value: Expression): Boolean = value match {
    case _: RoundBase => true
    case function: AggregateFunction => !ComparedSums.addsDoubles(function)
    case _ => value.children.forall(hidesLastDigits)
  }

  private def logical(aggregate: SparkPlan) = aggregate.logicalLink.map(ScannedFiles.withoutStages)

  override protected def withNewChildInternal(newChild: SparkPlan): ChecksumRowsExec = copy(child = newChild)
}
