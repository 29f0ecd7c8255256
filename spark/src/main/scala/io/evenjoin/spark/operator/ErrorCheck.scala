package io.evenjoin.spark.operator

import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.core.spec.{JoinType, Packing}
import io.evenjoin.spark.execution.{ClusterSize, JoinRun}
import io.evenjoin.spark.execution.side.JoinInput
import io.evenjoin.spark.input.PlanInput
import io.evenjoin.spark.plan.OnClause
import io.evenjoin.spark.rows.{NullOnError, Operands}
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Or}
import org.apache.spark.sql.execution.{FilterExec, RDDScanExec, SparkPlan}
import org.apache.spark.util.LongAccumulator

/**
 * Raises the error of a join condition if Spark's own join would have, before any of the result is
 * released.
 *
 * Spark evaluates a condition on pairs with equal keys, from left to right. We evaluate parts of it
 * on every row, and a semi or anti join tries a row's matches in another order than Spark. So an
 * error is at first only counted, and its row or pair matches nothing. That result is right unless
 * Spark would reach the error, which a second join finds out.
 *
 * {{{
 *   join --- no error counted ------------------------------------------------------------------> result
 *     \
 *      +--- the rows that threw      -+-- joined with the other side,  --+-- nothing throws ----> result
 *      +--- semi, anti: the left rows |   under the clause as written    +-- Spark's own error
 *           that found no match      -+
 * }}}
 */
private final class ErrorCheck(join: EvenJoinExec, clause: OnClause) extends Runnable {
  private val errors: Both[LongAccumulator] = Both.of(_ => join.session.sparkContext.longAccumulator)

  /** The join's operands, which count their errors in this check's accumulators. */
  val operands: Operands = BandChoice.operands(join, clause, errors)

  /** Whether errors may be counted as late as when pairs are tried, and not only when rows are routed. */
  def countsPairErrors: Boolean = !join.joinType.emitsPairs && mayFailOnPairs

  def mayFailOnPairs: Boolean = !operands.residual.isEmpty && clause.canFail

  override def run(): Unit = join.session.withActive {
    val failed = Side.values.filterNot(errors.on(_).isZero)
    if (join.joinType.emitsPairs) failed.foreach(side => joinAsWritten(side, rowsThatThrow(side)))
    else if (failed.nonEmpty) joinAsWritten(Side.LEFT, unmatchedRows)
  }

  private def joinAsWritten(side: Side, suspects: SparkPlan): Unit =
    rows(clause.asWritten(errors.left), Both.of(each => if (each == side) suspects else join.sides.on(each)), Nil).count()

  private def rowsThatThrow(side: Side): SparkPlan = {
    val tests = operands.layouts.on(side).computed.asScala.collect { case column: NullOnError => column.throws }
    FilterExec(tests.reduce(Or), join.sides.on(side))
  }

  private def unmatchedRows: SparkPlan =
    RDDScanExec(join.left.output, rows(clause.operands(JoinType.ANTI, errors), join.sides, join.left.output), "unmatched")

  private def rows(of: Operands, sides: Both[SparkPlan], output: Seq[Attribute]): RDD[InternalRow] = {
    val inputs = sides.map[JoinInput](new PlanInput(_, droppedIfNull = Nil))
    val spark = join.session.sparkContext
    val run = new JoinRun(
      spark, join.conf, ClusterSize.now(spark), of, inputs, Packing.NONE,
      /* narrowerJoins = */ 0, /* feedsSpark = */ true, JoinProgress.NONE, /* check = */ () => (), /* earlierSeed = */ 0)
    EvenJoinExec.rows(run.lazily(/* triesCondition = */ false, _ => (), _ => ()).outputs, of, output)
  }
}
