package io.evenjoin.spark.input

import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.execution.ExecSubqueryExpression

private[spark] object Subqueries {

  /** Spark waits for a prepared operator's subqueries only when it runs that operator. */
  def await(expression: Expression): Unit = expression.foreach {
    case subquery: ExecSubqueryExpression => subquery.updateResult()
    case _ =>
  }
}
