package io.evenjoin.spark.sql

import io.evenjoin.spark.asof.AsOfJoins
import io.evenjoin.spark.band.AsOf
import io.evenjoin.spark.operator.EvenJoinExec
import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.OPERATOR
import io.evenjoin.spark.plan.{DeferredColumns, Demand, JoinPolicy, UnbuiltScans, WholeStatements}
import io.evenjoin.spark.projection.Pipeline
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.shim.{PythonFunctions, SinceSpark40}
import org.apache.spark.sql.catalyst.expressions.{Explode, Expression, Inline, NamedExpression, PosExplode, UnsafeRow}
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight, BuildSide}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical.{ArrowEvalPython, BaseEvalPython, BatchEvalPython, Filter, Generate, Join, LogicalPlan, Project}
import org.apache.spark.sql.execution.python.{ArrowEvalPythonExec, BatchEvalPythonExec}
import org.apache.spark.sql.execution.{FilterExec, GenerateExec, PlanLater, ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.adaptive.{BroadcastQueryStageExec, LogicalQueryStage}
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.types.StringType

/**
 * A query that our write can run: one of our joins, under any projections, filters, generators, Python UDFs and lookups in
 * broadcast tables.
 *
 * @param query has the written columns as its output
 * @param lookups the broadcast joins over ours, the lowest first
 * @param planned plans the query, given the plan of the join
 */
final class WrittenJoin private (
    val join: Join,
    val reason: String,
    val query: LogicalPlan,
    val lookups: Seq[Join],
    planned: SparkPlan => SparkPlan)
    extends WriteSource {

  /** The operator runs its child as a [[io.evenjoin.spark.operator.ProjectedJoin]]. */
  override def operator(direct: DirectWrite): SparkPlan = {
    WholeStatements.noteWriteOver(join)
    EvenJoinWriteExec(direct, planned(DeferredColumns.around(join)(EvenJoinExec.of(_, reason))))
  }

  override def keep(): Unit = JoinPolicy.keep(join, reason)

  private def under(node: LogicalPlan)(physical: SparkPlan => SparkPlan) =
    new WrittenJoin(join, reason, node, lookups, planned.andThen(physical))

  private def underLookup(lookup: Join)(physical: SparkPlan => SparkPlan) =
    new WrittenJoin(join, reason, lookup, lookups :+ lookup, planned.andThen(physical))
}

object WrittenJoin {

  /** The write of some columns of a query, or why it falls back to Spark. */
  def of(columns: Seq[NamedExpression], query: LogicalPlan): Either[Fallback, WrittenJoin] =
    of(UnbuiltScans.hiddenIn(if (columns == query.output) query else Project(columns, query)))

  private def of(query: LogicalPlan): Either[Fallback, WrittenJoin] = query match {
    case AsOfJoins(marked) => of(marked).map(_.under(query)(identity))
    case Project(list, child) => of(child).map(_.under(query)(ProjectExec(list, _)))
    case Filter(condition, child) => of(child).map(_.under(query)(FilterExec(condition, _)))
    case node: Generate if isKnown(node) =>
      of(node.child).map(_.under(query)(GenerateExec(node.generator, node.requiredChildOutput, node.outer, node.qualifiedGeneratorOutput, _)))
    case python: BaseEvalPython if python.udfs.exists(PythonFunctions.takesIterator) =>
      Left(OPERATOR.because("a Python UDF after the join takes an iterator"))
    case BatchEvalPython(udfs, results, child) => of(child).map(_.under(query)(BatchEvalPythonExec(udfs, results, _)))
    case ArrowEvalPython(udfs, results, child, evalType) =>
      of(child).map(_.under(query)(ArrowEvalPythonExec(udfs, results, _, evalType)))
    case join: Join =>
      JoinPolicy.underOurWrite(join).map(new WrittenJoin(join, _, join, Nil, identity)).left.flatMap { fallback =>
        lookup(join).toRight(fallback.code.because(s"the join directly under it is not evenjoin's to write, as ${fallback.why}"))
      }
    case _ => Left(OPERATOR.because("it is not directly over the join"))
  }

  /** We copy a row for each of its results, so one that keeps the generator's own array or text would take quadratic time. */
  private def isKnown(node: Generate): Boolean = WholeStatements.doesLessAfterJoin && (node.generator match {
    case _: Explode | _: PosExplode | _: Inline =>
      node.generator.deterministic && !Expressions.callsUdf(node.generator) && !Demand.RowOrder.isOn(node) &&
        node.requiredChildOutput.filter(node.generator.references.contains).forall(column => UnsafeRow.isFixedLength(column.dataType))
    case _ => false
  })

  private def lookup(join: Join): Option[WrittenJoin] = join match {
    case ExtractEquiJoinKeys(joinType, leftKeys, rightKeys, condition, _, left, right, _)
        if !condition.exists(AsOf.isIn) && (leftKeys ++ rightKeys).forall(isHashedAsBySpark) =>
      val (byLeft, byRight) = (leftKeys.map(SinceSpark40.collationKey), rightKeys.map(SinceSpark40.collationKey))
      val built = broadcastSide(join).filter(Pipeline.lookupType(joinType, _).nonEmpty)
      for (side <- built; streamed <- of(if (side == BuildRight) left else right).toOption if JoinPolicy.staysOursUnderLookups(streamed.join))
        yield streamed.underLookup(join) { rows =>
          val (leftPlan, rightPlan) = if (side == BuildRight) (rows, PlanLater(right)) else (PlanLater(left), rows)
          BroadcastHashJoinExec(byLeft, byRight, joinType, side, condition, leftPlan, rightPlan)
        }
    case _ => None
  }

  /**
   * Whether we hash this key as Spark does, which may have broadcast the table already. We do not for a collated string
   * inside a struct or an array.
   */
  private def isHashedAsBySpark(key: Expression): Boolean =
    key.dataType.isInstanceOf[StringType] || SinceSpark40.isBinaryStable(key.dataType)

  /**
   * The side that Spark would broadcast, or already has: adaptive execution plans the write again after a broadcast.
   */
  private def broadcastSide(join: Join): Option[BuildSide] = join.children match {
    case Seq(_, LogicalQueryStage(_, _: BroadcastQueryStageExec)) => Some(BuildRight)
    case Seq(LogicalQueryStage(_, _: BroadcastQueryStageExec), _) => Some(BuildLeft)
    case _ =>
      val wantsShuffle = SinceSpark40.hintsShuffledHashJoin(join)
      SinceSpark40.broadcastSide(join, hintOnly = true)
        .orElse(if (wantsShuffle) None else SinceSpark40.broadcastSide(join, hintOnly = false))
  }
}
