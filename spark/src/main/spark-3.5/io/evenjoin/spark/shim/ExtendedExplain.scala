package io.evenjoin.spark.shim

import io.evenjoin.spark.shim.SinceSpark40.ExplainGenerator
import org.apache.spark.sql.{Row, SparkSession}
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{CommandExecutionMode, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{ExecutedCommandExec, ExplainCommand, LeafRunnableCommand}
import scala.util.control.NonFatal

/**
 * The statement EXPLAIN, with a generator's text after the plan as in Spark 4. Spark 3.5 lets nothing add to
 * `df.explain()` or to the SQL tab.
 */
private final case class ExtendedExplain(explain: ExplainCommand, generator: ExplainGenerator) extends LeafRunnableCommand {
  override def output: Seq[Attribute] = explain.output

  override def run(spark: SparkSession): Seq[Row] =
    try {
      val query = spark.sessionState.executePlan(explain.logicalPlan, CommandExecutionMode.SKIP)
      val plan = query.explainString(explain.mode)
      val isShown = spark.conf.get("spark.sql.extendedExplainProviders", "").contains(generator.getClass.getName)
      def extended = s"\n== Extended Information (${generator.title}) ==\n${generator.generateExtendedInfo(query.executedPlan)}"
      Seq(Row(if (isShown) plan + extended else plan))
    } catch {
      // Spark gives the error as the statement's rows.
      case NonFatal(_) => explain.run(spark)
    }
}

private object ExtendedExplain {
  final class Strategy(generator: ExplainGenerator) extends SparkStrategy {
    override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
      case explain: ExplainCommand => Seq(ExecutedCommandExec(ExtendedExplain(explain, generator)))
      case _ => Nil
    }
  }
}
