package io.evenjoin.spark.write

import java.util.Optional
import org.apache.spark.sql.{classic, Dataset, Row}
import org.apache.spark.sql.catalyst.expressions.{And, CommonExpressionRef, Expression, SubqueryExpression, With}
import org.apache.spark.sql.catalyst.optimizer._
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}

/**
 * A join whose condition is the same however often it is planned: the current time, user and the
 * like are replaced by constants.
 *
 * @param asRun the condition with those constants, if it had any
 */
final case class FixedCondition(joined: Dataset[Row], asRun: Optional[String])

object FixedCondition {

  /**
   * Text whose value varies but leaves no trace in a plan: the parser has already resolved `DATE
   * 'today'` and `TIMESTAMP '12:00'`.
   */
  private val VaryingText = """(?i)['"]\s*(now|today|tomorrow|yesterday|T?\d\d?:\d)|\bversion\s*\(""".r

  /** Fixes the condition of `joined`, which is its key equalities AND `where`. */
  def of(joined: Dataset[Row], where: String): FixedCondition = joined.sparkSession.withActive {
    val spark = joined.queryExecution.sparkSession
    val rules = Seq(ComputeCurrentTime, ReplaceCurrentLike(spark.sessionState.catalogManager), SpecialDatetimeValues)
    val plan = ReplaceExpressions(joined.queryExecution.analyzed)
    val fixed = rules.foldLeft(plan)((before, rule) => rule(before))
    if (fixed == plan && VaryingText.findFirstIn(where).isEmpty) FixedCondition(joined, Optional.empty())
    else FixedCondition(new classic.Dataset(spark, fixed, joined.encoder), Optional.of(text(fixed)))
  }

  def hasSubquery(joined: Dataset[Row]): Boolean =
    joined.queryExecution.analyzed.expressions.exists(SubqueryExpression.hasSubquery)

  private def text(plan: LogicalPlan): String = {
    val join = plan.collectFirst { case found: Join => found }.get
    val where = inlined(join.condition.get.asInstanceOf[And].right)
    ConstantFolding(join.copy(condition = Some(where))).expressions.head.sql
  }

  /** Inlines the common expressions of `BETWEEN` and others, which have no SQL form. */
  private def inlined(condition: Expression): Expression = condition.transformUp { case With(child, operands) =>
    child.transform { case use: CommonExpressionRef => operands.find(_.id == use.id).fold[Expression](use)(_.child) }
  }
}
