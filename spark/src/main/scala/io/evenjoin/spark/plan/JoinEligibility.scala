package io.evenjoin.spark.plan

import io.evenjoin.spark.plan.FallbackCode._
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.SinceSpark40.ArrowMap
import io.evenjoin.spark.shim.{CachedPlans, Determinism}
import org.apache.spark.rdd.RDD
import org.apache.spark.resource.ResourceProfile
import org.apache.spark.serializer.JavaSerializer
import org.apache.spark.sql.catalyst.plans.logical.{CollectMetrics, Join, LogicalPlan, MapInPandas}
import org.apache.spark.sql.execution.{ExternalRDD, LogicalRDD}
import org.apache.spark.sql.execution.adaptive.{LogicalQueryStage, TableCacheQueryStageExec}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.internal.SQLConf
import scala.jdk.CollectionConverters._

/** Finds the joins that our operator cannot run, whatever the hints and settings say. */
object JoinEligibility {

  /** Why our operator cannot run the join, if it cannot. */
  def unsupported(join: Join): Option[Fallback] = {
    if (join.isStreaming) Some(JOIN_TYPE.because("it is a streaming join"))
    else if (kryoNeedsRegistration)
      Some(KRYO_REGISTRATION.because("spark.kryo.registrationRequired is set, and evenjoin's classes are not registered"))
    else if (WithoutOurJoins.isBeingPlanned) Some(BAD_VALUE.because("evenjoin has met a bad value that Spark may skip"))
    else if (JoinTypes.of(join.joinType).isEmpty)
      Some(JOIN_TYPE.because("evenjoin has no such type of join, as for a scalar subquery, or an IN or EXISTS under OR"))
    else if (!join.condition.forall(_.deterministic)) Some(CONDITION.because("its condition is not deterministic"))
    else if (!clauseOf(join).exists(clause => clause.hasKeys || clause.isAsOf)) Some(NO_EQUALITY.because("it has no equality between its sides"))
    else if (join.children.exists(TagSharedSides.isTagged) && !clauseOf(join).exists(_.hasKeys))
      Some(SHARED_SIDE.because("the query uses a side twice, and it has no key by which to share that"))
    else if (callsUdfUntilFirstMatch(join)) Some(CONDITION.because("its condition calls a UDF, which may fail after a row's first match"))
    else if (MatchesTogetherExec.isNeededBy(join) && MatchesTogetherExec.rowIdOf(join).isEmpty)
      Some(JOIN_TYPE.because("a row's matches must stay in one task"))
    else if (join.exists(_.isInstanceOf[CollectMetrics]))
      Some(SPECIAL_SIDE.because("a side is observed, and evenjoin may have to compute it again"))
    else if (hasBarrier(join)) Some(SPECIAL_SIDE.because("a side runs as a barrier stage, whose tasks evenjoin could not place one by one"))
    else if (Demand.SamePartitions.isOn(join)) Some(RANDOM_SPLIT.because("randomSplit needs the same partitions from each run"))
    else if (Demand.InputFile.isOn(join)) Some(INPUT_FILE_NAME.because("an operator above it asks for its rows' input file"))
    else if (Demand.ReadBeforeWrites.isOn(join)) Some(SEVERAL_WRITES.because("its statement has several writes"))
    else if (resourceProfiles(join).distinct.size > 1)
      Some(SPECIAL_SIDE.because("its sides ask for different resources, and evenjoin scans both in one stage"))
    else None
  }

  /**
   * Whether it is a semi or anti join whose condition calls a UDF. We try a row's matches in another order than Spark,
   * and [[ErrorCheck]] cannot replay the errors of a UDF.
   */
  private def callsUdfUntilFirstMatch(join: Join): Boolean =
    !emitsPairs(join) && clauseOf(join).exists(_.callsUdf)

  private def kryoNeedsRegistration: Boolean =
    SQLConf.get.getConfString("spark.kryo.registrationRequired", "false").trim.equalsIgnoreCase("true") &&
      !SQLConf.get.getConfString("spark.serializer", classOf[JavaSerializer].getName).endsWith("JavaSerializer")

  private def hasBarrier(plan: LogicalPlan): Boolean = plan.exists {
    case batches: ArrowMap => batches.isBarrier
    case frames: MapInPandas => frames.isBarrier
    case rows: LogicalRDD => Determinism.isBarrier(rows.rdd)
    case objects: ExternalRDD[_] => Determinism.isBarrier(objects.rdd)
    case cached: InMemoryRelation => hasBarrier(CachedPlans.of(cached))
    case stage: LogicalQueryStage => stage.physicalPlan.isInstanceOf[TableCacheQueryStageExec] && hasBarrier(stage.logicalPlan)
    case _ => false
  }

  /** The operators that run Python have had a profile only since Spark 4. */
  private def resourceProfiles(plan: LogicalPlan): Seq[ResourceProfile] = ScannedFiles.withoutStages(plan).flatMap {
    case python @ (_: ArrowMap | _: MapInPandas) => python.productIterator.collect { case Some(own: ResourceProfile) => own }.toSeq
    case rows: LogicalRDD => resourceProfiles(rows.rdd)
    case objects: ExternalRDD[_] => resourceProfiles(objects.rdd)
    case _ => Nil
  }

  private def resourceProfiles(rdd: RDD[_]): Seq[ResourceProfile] = Determinism.resourceProfiles(rdd).asScala.toSeq

  private[plan] def clauseOf(join: Join): Option[OnClause] = join.condition.map(OnClause.of(join, _))

  private[spark] def emitsPairs(join: Join): Boolean = JoinTypes.of(join.joinType).exists(_.emitsPairs)
}
