package io.evenjoin.spark.statement

import java.util.Optional
import java.util.function.Consumer

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LeafNode, LogicalPlan, Project, ResolvedHint, SubqueryAlias, Union, View}
import org.apache.spark.sql.catalyst.trees.TreePattern.{CURRENT_LIKE, PLAN_EXPRESSION}

import io.evenjoin.spark.plan.ConditionMarker
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.settings.Setting
import io.evenjoin.storage.commit.WorkId

/** Recognises the queries of which one run may write some rows and another the rest: those whose files decide their rows. */
object RepeatableRows {

  /**
   * Empty unless the query only filters, projects, joins and unites versioned files, by functions that evenjoin knows.
   *
   * @param parts all else that decides the written files, as plain data, types and expressions
   * @param whyNot is told why the result is empty
   */
  def idOf(spark: SparkSession, query: LogicalPlan, parts: java.util.List[AnyRef], whyNot: Consumer[String]): Optional[WorkId] = {
    val whole = ScannedFiles.withoutStages(query).transformUp {
      case view: View => view.child
      case alias: SubqueryAlias => alias.child
    }
    val obstacle = whole.find(!isAllowed(_)).map(_.nodeName)
      .orElse(Some("an as-of join among other joins").filter(_ => picksAmongTies(whole)))
      .orElse(Some("the current time or user").filter(_ => whole.containsPattern(CURRENT_LIKE)))
      .orElse(Some("a subquery").filter(_ => whole.containsPattern(PLAN_EXPRESSION)))
    val ofRun = Seq(settings(spark), spark.version, spark.sparkContext.sparkUser)
    val id = obstacle.toLeft(()).flatMap(_ => StatementDigest.ofRepeatable(spark, whole, ofRun ++ Expressions.seq(parts)))
    id.left.foreach(part => whyNot.accept(s"another run might not give the same rows: its plan has $part"))
    Optional.ofNullable(id.toOption.orNull)
  }

  /** Another run's as-of join may pick another of two equally near rows, which would then have another key in the next join. */
  private def picksAmongTies(query: LogicalPlan): Boolean = {
    val conditions = query.collect { case join: Join => join.condition }
    conditions.size > 1 && conditions.flatten.exists(_.exists(_.isInstanceOf[ConditionMarker]))
  }

  private def isAllowed(node: LogicalPlan): Boolean = node match {
    case _: Project | _: Filter | _: Join | _: Union | _: ResolvedHint | _: LeafNode => true
    case _ => false
  }

  /** Readers and expressions consult many of Spark's settings. A resumed join could not follow a change of the other three. */
  private def settings(spark: SparkSession): Seq[(String, String)] = {
    val conf = spark.sessionState.conf
    val own = Seq(Setting.SEED, Setting.KEYS_FIRST, Setting.SHARED_TABLE).map(setting => setting.key -> setting.text(conf))
    val zones = Seq("session" -> conf.sessionLocalTimeZone, "system" -> java.util.TimeZone.getDefault.getID)
    conf.getAllConfs.toSeq.filter { case (key, _) => key.startsWith("spark.sql.") && conf.isModifiable(key) }.sorted ++ own ++ zones
  }
}
