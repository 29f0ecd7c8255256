package io.evenjoin.spark.operator

import io.evenjoin.core.batch.Both
import io.evenjoin.core.plan.BandSelector
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.core.spec.{Band, Packing}
import io.evenjoin.spark.band.Inequality
import io.evenjoin.spark.execution.{ClusterSize, JoinRun}
import io.evenjoin.spark.execution.side.JoinInput
import io.evenjoin.spark.input.PlanInput
import io.evenjoin.spark.plan.OnClause
import io.evenjoin.spark.rows.{Expressions, Operands}
import org.apache.spark.sql.execution.ExecSubqueryExpression
import org.apache.spark.util.LongAccumulator

import scala.jdk.CollectionConverters._

/**
 * Chooses the band of a condition that has several windows, by a profile of its own that samples all their bounds. A
 * side that Spark computes must not run twice, so such a join takes the likeliest band without a sample.
 */
private object BandChoice {
  def of(join: EvenJoinExec, clause: OnClause): java.util.List[Inequality] = {
    val candidates = clause.bands.candidates
    lazy val inputs = join.sides.map[JoinInput](new PlanInput(_, droppedIfNull = Nil))
    def waitsForSubquery = join.exists(_.expressions.exists(_.exists(_.isInstanceOf[ExecSubqueryExpression])))
    val samples = candidates.size > 1 && !clause.isAsOf && !waitsForSubquery && !inputs.left.isComputed && !inputs.right.isComputed
    candidates.get(if (samples) narrowest(join, clause, candidates.asScala.map(_.asScala.toList).toList, inputs) else 0)
  }

  private def narrowest(join: EvenJoinExec, clause: OnClause, bands: List[List[Inequality]], inputs: Both[JoinInput]): Int = {
    val spark = join.session.sparkContext
    val all = bands.flatten.distinct
    val ignoredErrors = Both.of[LongAccumulator](_ => spark.longAccumulator)
    val layouts = clause.layouts(all.asJava, ignoredErrors)
    val operands = new Operands(join.joinType, layouts, Band.NONE, Expressions.list(Nil), ignoredErrors.left)
    // These arguments give a sample of the files, and the same one in each evaluation of the join.
    val run = new JoinRun(
      spark, join.conf, ClusterSize.now(spark), operands, inputs, Packing.AGGREGATED,
      /* narrowerJoins = */ 0, /* feedsSpark = */ true, JoinProgress.NONE, /* check = */ () => (), /* earlierSeed = */ 0)
    val boundsOfBands = bands.map(_.map(bound => Int.box(all.indexOf(bound))).asJava).asJava
    try BandSelector.narrowest(run.spec, run.profile(), OnClause.bounds(all.asJava, layouts), boundsOfBands)
    finally run.close()
  }
}
