package io.evenjoin.spark.sql

import io.evenjoin.core.batch.Both
import io.evenjoin.spark.rows.Expressions
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

/** Plans equi-joins on our operator. */
object EvenJoinStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case Join(left, right, sparkType, Some(condition), _) if !plan.isStreaming && condition.deterministic =>
      val inputs = new Both(Expressions.list(left.output), Expressions.list(right.output))
      EvenJoinNode
        .typeOf(sparkType)
        .filter(_ => new OnClause(condition, inputs).hasKeys)
        .map(EvenJoinExec(_, condition, planLater(left), planLater(right)))
        .toSeq
    case _ => Nil
  }
}
