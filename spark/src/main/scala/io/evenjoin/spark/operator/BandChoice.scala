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
 * Chooses the band of a condition that has several windows, and estimates what its alternatives keep, by a profile of its own
 * that samples all their bounds. A side that Spark computes must not run twice, so such a join takes the likeliest band
 * without a sample.
 */
private object BandChoice {
  private type Window = List[Inequality]

  def operands(join: EvenJoinExec, clause: OnClause, errors: Both[LongAccumulator]): Operands = {
    val finder = clause.bands
    val bands = finder.candidates.asScala.map(_.asScala.toList).toList
    val alternatives = bands.map(band => finder.alternatives(band.asJava).asScala.map(_.asScala.map(_.withoutNulls).toList).toList)
    lazy val inputs = join.sides.map[JoinInput](new PlanInput(_, droppedIfNull = Nil))
    def waitsForSubquery = join.exists(_.expressions.exists(_.exists(_.isInstanceOf[ExecSubqueryExpression])))
    val hasChoice = bands.size > 1 || alternatives.exists(_.nonEmpty)
    val samples = hasChoice && !clause.isAsOf && !waitsForSubquery && !inputs.left.isComputed && !inputs.right.isComputed
    val (chosen, keptShare) = if (samples) bySample(join, clause, bands, alternatives, inputs) else (0, 1.0)
    clause.operands(join.joinType, errors, bands(chosen).asJava, keptShare)
  }

  private def bySample(
      join: EvenJoinExec,
      clause: OnClause,
      bands: List[Window],
      alternatives: List[List[Window]],
      inputs: Both[JoinInput]): (Int, Double) = {
    val spark = join.session.sparkContext
    val all = (bands ++ alternatives.flatten).flatten.distinct
    val ignoredErrors = Both.of[LongAccumulator](_ => spark.longAccumulator)
    val layouts = clause.layouts(all.asJava, ignoredErrors)
    val operands = new Operands(join.joinType, layouts, Band.NONE, Expressions.list(Nil), ignoredErrors.left)
    // These arguments give a sample of the files, and the same one in each evaluation of the join.
    val run = new JoinRun(
      spark, join.conf, ClusterSize.now(spark), operands, inputs, Packing.AGGREGATED,
      /* narrowerJoins = */ 0, /* feedsSpark = */ true, JoinProgress.NONE, /* check = */ () => (), /* earlierSeed = */ 0)
    def indexes(windows: List[Window]) = windows.map(_.map(bound => Int.box(all.indexOf(bound))).asJava).asJava
    try {
      val (profile, bounds) = (run.profile(), OnClause.bounds(all.asJava, layouts))
      val chosen = if (bands.size == 1) 0 else BandSelector.narrowest(run.spec, profile, bounds, indexes(bands))
      (chosen, BandSelector.keptShare(run.spec, profile, bounds, indexes(alternatives(chosen))))
    } finally run.close()
  }
}
