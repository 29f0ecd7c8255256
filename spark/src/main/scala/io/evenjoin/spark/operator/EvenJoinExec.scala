package io.evenjoin.spark.operator

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.report.{JoinProgress, JoinReport}
import io.evenjoin.core.result.ResultColumn
import io.evenjoin.core.spec.{JoinType, Packing}
import io.evenjoin.spark.execution.{JoinInput, JoinRun}
import io.evenjoin.spark.rows.{Expressions, Operands}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.execution.{BinaryExecNode, SparkPlan}
import org.apache.spark.sql.execution.metric.SQLMetric

/**
 * The operator. It asks Spark for no distribution and promises none: it shuffles by itself, and a hot key's rows end up
 * in many partitions.
 *
 * @param roundedSums columns of its sides that may round otherwise after a lost executor; see [[Repeatability.roundedSums]]
 */
case class EvenJoinExec(
    joinType: JoinType,
    condition: Expression,
    left: SparkPlan,
    right: SparkPlan,
    roundedSums: Seq[Attribute] = Nil)
    extends BinaryExecNode {

  override def output: Seq[Attribute] = EvenJoinNode.output(joinType, left.output, right.output)

  private lazy val counts = JoinMetrics.create(sparkContext)
  @volatile private var hotKeys = Map.empty[String, SQLMetric]

  /** Those of the latest run. */
  @transient @volatile private var tables: Both[PlanInput] = _

  override def metrics: Map[String, SQLMetric] = counts ++ hotKeys

  @transient private lazy val clause = new OnClause(condition, sides.map(side => Expressions.list(side.output)))
  @transient private lazy val errorCheck = new ErrorCheck(this, clause)

  def sides: Both[SparkPlan] = new Both(left, right)

  def operands: Operands = errorCheck.operands.withExact(sides.map(side => !roundedSums.exists(side.outputSet.contains)))

  def newRun(packing: Packing, progress: JoinProgress): JoinRun = {
    tables = Both.of(side => table(sides.on(side), side))
    new JoinRun(sparkContext, conf, operands, tables.map[JoinInput](table => table), packing, progress, errorCheck)
  }

  /** Where one of its columns is in the sides' batches. */
  def locate(column: Attribute): ResultColumn = left.output.indexWhere(_.exprId == column.exprId) match {
    case -1 => new ResultColumn(Side.RIGHT, right.output.indexWhere(_.exprId == column.exprId))
    case index => new ResultColumn(Side.LEFT, index)
  }

  /** For a caller that runs it without asking for rows: waits for the subqueries of its condition. */
  def whenReady[T](run: => T): T = executeQuery(run)

  /** Puts what a run did in Spark's SQL tab. Never fails, since the result may already be committed. */
  def show(report: JoinReport): Unit =
    try {
      hotKeys = JoinMetrics.ofKeys(sparkContext, conf, report)
      JoinMetrics.post(sparkContext, metrics, report)
      tables.left.show(report.counts.left)
      tables.right.show(report.counts.right)
    } catch {
      case NonFatal(failure) => logWarning("The SQL tab will lack this join's figures", failure)
    }

  override protected def doExecute(): RDD[InternalRow] =
    newRun(Packing.NONE, JoinProgress.NONE).rows(Expressions.list(output), show)

  /** A key that can fail needs Spark's filter of nulls, which keeps some rows from it. */
  private def table(child: SparkPlan, side: Side): PlanInput = {
    val layout = operands.layouts.on(side)
    val droppedIfNull =
      if (joinType.keepsUnmatched(side) || clause.keyCanFail(side)) Nil
      else layout.key.parts.asScala.filterNot(_.nullsEqual).map(_.column) ++ layout.key.required.asScala.map(_.toInt)
    new PlanInput(child, droppedIfNull.map(layout.columns.get).toSeq, roundedSums)
  }

  override protected def withNewChildrenInternal(newLeft: SparkPlan, newRight: SparkPlan): EvenJoinExec =
    copy(left = newLeft, right = newRight)
}
