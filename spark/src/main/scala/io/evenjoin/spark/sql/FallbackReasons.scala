package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.shim.SinceSpark40.ExplainGenerator
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}
import org.apache.spark.sql.catalyst.optimizer.NormalizeNaNAndZero
import org.apache.spark.sql.catalyst.plans.logical.Join
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{CommandResultExec, SparkPlan}
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper
import org.apache.spark.sql.execution.joins.BaseJoinExec

/** Appends to EXPLAIN why each join, and each write over one of our joins, falls back to Spark. */
final class FallbackReasons extends ExplainGenerator with AdaptiveSparkPlanHelper {
  override def title: String = "evenjoin"

  override def generateExtendedInfo(plan: SparkPlan): String =
    reasons(plan).reduceOption(_ + "\n" + _).getOrElse("No join falls back to Spark.")

  private def reasons(plan: SparkPlan): Seq[String] = collectWithSubqueries(plan) {
    case operator: BaseJoinExec =>
      operator.logicalLink.flatMap(_.collectFirst { case join: Join => join }).toSeq.flatMap { join =>
        val on = join.condition.fold("")(" on " + asWritten(_).sql)
        join.getTagValue(FallbackReasons.Reason).map(_.after(s"${operator.nodeName}$on falls back to Spark"))
      }
    case finished: CommandResultExec => reasons(finished.commandPhysicalPlan)
    case operator => WriteFallbackReasons.of(operator).toSeq
  }.flatten.distinct

  /** Without what the optimizer has wrapped around floating-point keys. */
  private def asWritten(condition: Expression): Expression = condition.transformUp {
    case wrapper @ (_: TaggingExpression | _: NormalizeNaNAndZero) => wrapper.children.head
  }
}

object FallbackReasons {
  private val Reason = TreeNodeTag[Fallback]("evenjoin.joinReason")

  /** Keeps the reason with the join, since Spark describes a plan again after each of its stages. */
  private[sql] def note(join: Join, why: Fallback): Unit = join.setTagValue(Reason, why)

  /**
   * Registers this class, to spare the user a second setting. Every plan shows our title from then
   * on, so this waits for a first join.
   */
  def showIn(session: SparkSession): Unit = {
    val setting = "spark.sql.extendedExplainProviders"
    val providers = session.conf.get(setting, "").split(',').map(_.trim).filter(_.nonEmpty)
    if (!providers.contains(classOf[FallbackReasons].getName)) {
      session.conf.set(setting, (providers :+ classOf[FallbackReasons].getName).mkString(","))
    }
  }
}
