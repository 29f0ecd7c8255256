package io.evenjoin.spark.tableformat

import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, UnaryCommand}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.adaptive.InvalidAQEPlanException

/** The command that writes [[TableFiles]]. It is made only for a write that is ours. */
final case class WriteDataFiles(files: TableFiles, child: LogicalPlan) extends UnaryCommand {
  override protected def withNewChildInternal(newChild: LogicalPlan): WriteDataFiles = copy(child = newChild)
}

object WriteDataFilesStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case WriteDataFiles(files, query) =>
      // Only adaptive execution can find that the write is no longer ours. At this error it keeps the plan that it has.
      val direct = files.writeOf(query).fold(fallback => throw InvalidAQEPlanException(fallback.why, plan), identity)
      Seq(direct.operator)
    case _ => Nil
  }
}

/** Plans a command as Spark would without our strategies. */
object StockPlan {
  def of(spark: SparkSession, command: LogicalPlan): SparkPlan =
    spark.sessionState.planner.strategies.iterator.filterNot(_.getClass.getName.startsWith("io.evenjoin.")).flatMap(_(command)).next()
}

/** Does for this command what [[io.evenjoin.spark.sql.PinInputVersions]] does for Spark's. */
object PinDataFileInputs extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = if (plan.isInstanceOf[WriteDataFiles]) ScannedFiles.withVersions(plan) else plan
}
