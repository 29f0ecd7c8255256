package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.{JoinPolicy, WholeStatements}
import io.evenjoin.spark.write.FileLayout
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, AttributeSet, Expression, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, RebalancePartitions, Repartition, RepartitionByExpression}
import org.apache.spark.sql.internal.SQLConf
import scala.jdk.CollectionConverters._

/**
 * Takes a last `coalesce`, `repartition` or `REBALANCE` for a [[FileLayout]], where it says only how many files a folder
 * gets. The join's tiles then reach the writer whole. Any other, such as one by a column that is stored in the files,
 * says where each row goes, and stays Spark's shuffle.
 */
private object LayoutOfFiles extends SQLConfHelper {

  /** Each task adds row groups to a merged file, and its footer lists each of their columns. */
  private val MaxCoresTimesColumns = 4096

  def writeOf(target: WriteTarget): Option[DirectWrite] = {
    val byFolder = AttributeSet(target.partitioning.fields.asScala.map(field => target.columns(field.ordinal).toAttribute))
    for {
      split <- without(target.query, byFolder) if WholeStatements.mergesFiles
      source <- WrittenJoin.of(target.columns, split._1).toOption
      if target.canMergeFiles && JoinPolicy.cores(source.join) * target.columns.size <= MaxCoresTimesColumns
    } yield DirectWrite(source, target, split._2)
  }

  /** @param byFolder the plan's columns that have one value in each folder */
  private def without(plan: LogicalPlan, byFolder: AttributeSet): Option[(LogicalPlan, FileLayout)] = {
    def isOfFolder(key: Expression): Boolean = key match {
      case column: Attribute => byFolder.contains(column)
      case order: SortOrder => isOfFolder(order.child)
      case _ => key.foldable
    }
    plan match {
      case project: Project if project.projectList.forall(_.deterministic) =>
        val below = project.projectList.filter(column => byFolder.contains(column.toAttribute)).collect {
          case column: Attribute => column
          case Alias(column: Attribute, _) => column
        }
        without(project.child, AttributeSet(below)).map { case (rows, layout) => (project.withNewChildren(Seq(rows)), layout) }
      case fewer: Repartition if !fewer.shuffle || fewer.numPartitions == 1 => Some((fewer.child, FileLayout.atMost(fewer.numPartitions)))
      case byKeys: RepartitionByExpression if byKeys.partitionExpressions.nonEmpty && byKeys.partitionExpressions.forall(isOfFolder) =>
        Some((byKeys.child, FileLayout.atMost(1)))
      case even: RebalancePartitions
          if even.optNumPartitions.isEmpty && even.optAdvisoryPartitionSize.isEmpty && even.partitionExpressions.forall(isOfFolder) =>
        val bytes = conf.getConf(SQLConf.ADVISORY_PARTITION_SIZE_IN_BYTES)
        // Spark measures its compressed shuffle, in which a value takes about four bytes. A tile takes far fewer in a file.
        Some((even.child, new FileLayout(Int.MaxValue, bytes / (4 * even.output.size + 1) + 1, bytes)))
      case _ => None
    }
  }
}
