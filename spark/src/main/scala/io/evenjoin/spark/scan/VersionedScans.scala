package io.evenjoin.spark.scan

import org.apache.hadoop.fs.Path
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions.{Attribute, InputFileName}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, FileSourceScanExec, LeafExecNode, SparkPlan, UnaryExecNode}

/**
 * Does what [[VersionedParquet]] does for the pinned scans of all other formats, and of Hive's readers. It runs on the
 * physical plan, since the rules before that may know a format by its class.
 */
object VersionedScans extends ColumnarRule {
  override def preColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan = plan match {
      case _: CompareVersionsExec => plan
      case scan: FileSourceScanExec => versioned(scan)
      case scan: LeafExecNode => if (!scan.supportsColumnar && pinnedOfHive(scan).nonEmpty) CompareVersionsExec(scan) else scan
      case _ => plan.mapChildren(apply)
    }
  }

  /** The options lose their mark, since all Parquet formats compare equal, and Spark would otherwise drop the change. */
  private def versioned(scan: FileSourceScanExec): FileSourceScanExec = PinnedScans.versions(scan.relation.options).fold(scan) { versions =>
    val source = scan.relation
    val format = VersionedFormat.of(source.fileFormat, versions)
    val changed = scan.copy(relation = source.copy(fileFormat = format, options = source.options - PinnedScans.Key)(source.sparkSession))
    changed.copyTagsFrom(scan)
    changed
  }

  /** Hive's scan is known by its field, because its class may be absent. */
  private[scan] def pinnedOfHive(scan: SparkPlan): Seq[ScannedFiles] =
    scan.productIterator.collect { case table: HiveTableRelation => ScannedFiles.pinnedOf(table) }.flatten.flatten.toList
}

/** Hive's scan lists its folders by itself, and each of its tasks then opens one file. This compares versions after both steps. */
final case class CompareVersionsExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] = {
    val scans = VersionedScans.pinnedOfHive(child)
    val rows = child.execute()
    rows.partitions: Unit
    // If a subquery selects the partitions, the others may go.
    scans.map(files => if (child.subqueries.isEmpty) files else files.allowingMissing).foreach(_.requireSameFiles())
    val checks = scans.map(_.checkInTasks(session))
    rows.mapPartitionsWithIndex { (index, opened) =>
      val name = InputFileName()
      name.initialize(index)
      for (file <- Some(name.eval(InternalRow.empty).toString) if file.nonEmpty; check <- checks) check.ofListed(new Path(file))
      opened
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): CompareVersionsExec = copy(child = newChild)
}
