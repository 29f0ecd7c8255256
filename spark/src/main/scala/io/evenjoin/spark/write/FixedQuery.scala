package io.evenjoin.spark.write

import io.evenjoin.core.batch.Side
import io.evenjoin.spark.band.{AsOf, Inequality, Sides}
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, columnOf, inlined, withPlan}
import org.apache.spark.sql.types.StringType
import org.apache.spark.sql.{Column, Dataset, Row}
import org.apache.spark.sql.catalyst.expressions.{And, Descending, Expression, SortOrder, SubqueryExpression}
import org.apache.spark.sql.catalyst.optimizer._
import org.apache.spark.sql.catalyst.parser.CatalystSqlParser
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, OneRowRelation, Project}

/**
 * A join whose expressions are the same however often it is planned: the current time, user and the like are replaced
 * by constants. Each method takes an expression as the user wrote it, and gives it with those constants, or unchanged
 * if it has none.
 *
 * @param query a projection of a join, whose sides may be filters
 * @param isAsOf whether the first conjunct of the join's condition makes it an as-of join
 */
final class FixedQuery(query: Dataset[Row], isAsOf: Boolean) {
  private val spark = query.queryExecution.sparkSession
  private val plan = spark.withActive(ReplaceExpressions(query.queryExecution.analyzed))
  private val fixed = spark.withActive {
    val rules = Seq(FixedTime, ComputeCurrentTime, ReplaceCurrentLike(spark.sessionState.catalogManager), SpecialDatetimeValues)
    rules.foldLeft(plan)((before, rule) => rule(before))
  }

  val joined: Dataset[Row] = if (isAsOf) withPlan(query, markedAsOf) else if (fixed == plan) query else withPlan(query, fixed)

  /** The condition is the join's key equalities AND this. */
  def where(text: String): String = asRun(text, joinOf(_).condition.get.asInstanceOf[And].right)

  /** Spark puts a projection over a filter that reads a hidden column, such as `_metadata`. */
  def filter(side: Side, text: String): String =
    asRun(text, joinOf(_).children(side.ordinal).collectFirst { case found: Filter => found.condition }.get)

  def column(ordinal: Int, text: String): String = asRun(text, _.expressions(ordinal).children.head)

  /** Ties are broken by the right columns that the result reads, so that no other column can change it. */
  private def markedAsOf: LogicalPlan = fixed.transformDown { case join: Join =>
    val ties = join.right.output.filter(column => fixed.references.contains(column) && AsOf.canOrder(column.dataType))
    def marked(condition: Expression): Expression = condition match {
      case And(first, rest) => And(marked(first), rest)
      case first => AsOf(first, ties.map(SortOrder(_, Descending)))
    }
    join.copy(condition = join.condition.map(marked))
  }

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

  /**
   * Parses an expression over a table, with the time of its session in literals such as `DATE 'today'`. The session's own
   * parser would also substitute variables, whose values are in no manifest.
   */
  def parsed(text: String, table: Dataset[Row]): Column =
    table.queryExecution.sparkSession.withActive(columnOf(CatalystSqlParser.parseExpression(FixedTime.inLiterals(text))))

  /** Whether the condition of this join is a comparison by which an as-of join can order its rows. Text is not converted. */
  def canBeAsOf(joined: Dataset[Row]): Boolean = joined.queryExecution.analyzed match {
    case join: Join =>
      join.references.toSeq.map(_.dataType.isInstanceOf[StringType]).distinct.size == 1 &&
      join.condition.exists(Inequality.of(_, Sides(join.left.outputSet, join.right.outputSet)).nonEmpty)
    case _ => false
  }

  def hasSubquery(query: Dataset[Row]): Boolean =
    query.queryExecution.analyzed.expressions.exists(SubqueryExpression.hasSubquery)

  /** An aggregate, a window or a generator makes other operators than a projection. */
  def isProjectedJoin(query: Dataset[Row]): Boolean = query.queryExecution.analyzed match {
    case Project(_, _: Join) => true
    case _ => false
  }
}
