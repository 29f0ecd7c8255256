package io.evenjoin.spark.write

import io.evenjoin.core.batch.Side
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, inlined, withPlan}
import org.apache.spark.sql.{Dataset, Row}
import org.apache.spark.sql.catalyst.expressions.{And, Expression, SubqueryExpression}
import org.apache.spark.sql.catalyst.optimizer._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, OneRowRelation, Project}

/**
 * A join whose expressions are the same however often it is planned: the current time, user and the like are replaced by
 * constants. Each method takes an expression as the user wrote it, and gives it with those constants, or unchanged if it has none.
 *
 * @param query a projection of a join, whose sides may be filters
 */
final class FixedQuery(query: Dataset[Row]) {
  private val spark = query.queryExecution.sparkSession
  private val plan = spark.withActive(ReplaceExpressions(query.queryExecution.analyzed))
  private val fixed = spark.withActive {
    val rules = Seq(ComputeCurrentTime, ReplaceCurrentLike(spark.sessionState.catalogManager), SpecialDatetimeValues)
    rules.foldLeft(plan)((before, rule) => rule(before))
  }

  val joined: Dataset[Row] = if (fixed == plan) query else withPlan(query, fixed)

  /** The condition is the join's key equalities AND this. */
  def where(text: String): String = asRun(text, joinOf(_).condition.get.asInstanceOf[And].right)

  def filter(side: Side, text: String): String = asRun(text, joinOf(_).children(side.ordinal).asInstanceOf[Filter].condition)

  def column(ordinal: Int, text: String): String = asRun(text, _.expressions(ordinal).children.head)

  private def joinOf(of: LogicalPlan): Join = of.collectFirst { case found: Join => found }.get

  private def asRun(text: String, part: LogicalPlan => Expression): String =
    if (part(fixed) == part(plan) && FixedQuery.VaryingText.findFirstIn(text).isEmpty) text
    else spark.withActive(ConstantFolding(Filter(inlined(part(fixed)), OneRowRelation())).expressions.head.sql)
}

object FixedQuery {

  /**
   * Text whose value varies but leaves no trace in a plan: the parser has already resolved `DATE
   * 'today'` and `TIMESTAMP '12:00'`.
   */
  private val VaryingText = """(?i)['"]\s*(now|today|tomorrow|yesterday|T?\d\d?:\d)|\bversion\s*\(""".r

  def hasSubquery(query: Dataset[Row]): Boolean =
    query.queryExecution.analyzed.expressions.exists(SubqueryExpression.hasSubquery)

  /** An aggregate, a window or a generator makes other operators than a projection. */
  def isProjectedJoin(query: Dataset[Row]): Boolean = query.queryExecution.analyzed match {
    case Project(_, _: Join) => true
    case _ => false
  }
}
