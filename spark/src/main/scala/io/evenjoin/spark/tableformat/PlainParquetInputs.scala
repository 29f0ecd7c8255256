package io.evenjoin.spark.tableformat

import io.evenjoin.spark.operator.EvenJoinExec
import io.evenjoin.spark.shim.SinceSpark40
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.{ColumnarRule, FileSourceScanExec, FilterExec, ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.datasources.{FileIndex, HadoopFsRelation, PartitionDirectory}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.{DoubleType, FloatType, StructType}

/**
 * Lets our Parquet reader read a table under our join. It replaces the format's scan by a plain scan of the files that
 * the format has chosen, if those hold exactly the scan's rows.
 */
abstract class PlainParquetInputs extends ColumnarRule with PredicateHelper {

  /** A plain scan with the same output, if the operator is this format's scan and its files allow. */
  protected def plain(operator: SparkPlan): Option[FileSourceScanExec]

  override def preColumnarTransitions: Rule[SparkPlan] = _.transform { case join: EvenJoinExec => join.mapChildren(input) }

  /** @param stored the first of `output`, under their names in the files; the others are partition columns */
  protected def scanOf(
      original: SparkPlan,
      files: SnapshotFiles,
      stored: Seq[Attribute],
      options: Map[String, String]): FileSourceScanExec = {
    val schema = DataTypeUtils.fromAttributes(stored)
    val relation = HadoopFsRelation(files, files.partitionSchema, schema, None, new ParquetFileFormat, options)(original.session)
    val scan = SinceSpark40.fileScan(relation, stored ++ original.output.drop(stored.size))
    scan.copyTagsFrom(original)
    scan
  }

  private def input(plan: SparkPlan): SparkPlan = plan match {
    case _ if plan.expressions.exists(_.exists(asksForItsFile)) => plan
    case FilterExec(condition, child) => plan.withNewChildren(Seq(plain(child).fold(input(child))(skipping(condition, _))))
    case _: ProjectExec => plan.mapChildren(input)
    case _ => plain(plan).getOrElse(plan)
  }

  /** Only the format's own scan knows how it spells a file's name, and where it cuts the file. */
  private def asksForItsFile(expression: Expression): Boolean = expression match {
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => true
    case _ => false
  }

  /**
   * Lets the scan skip row groups by the filter above it. A filter finds a column in the file by its name.
   * Floating-point columns are not used: a footer's bounds may leave NaN out, and Iceberg's own reader still finds it.
   */
  private def skipping(condition: Expression, scan: FileSourceScanExec): FileSourceScanExec = {
    val stored = AttributeMap(scan.output.take(scan.requiredSchema.size).map(column => column -> column))
    val usable = splitConjunctivePredicates(condition).takeWhile(_.deterministic)
      .filter(filter => filter.references.forall(stored.contains) && !filter.exists(_.isInstanceOf[PlanExpression[_]]))
      .filterNot(_.exists(part => part.dataType == FloatType || part.dataType == DoubleType))
    val filtered = scan.copy(dataFilters = usable.map(_.transform { case column: Attribute => stored(column) }))
    filtered.copyTagsFrom(scan)
    filtered
  }
}

/** The files that a table format has chosen for a scan. A format never changes a file, so they need no versions. */
final case class SnapshotFiles(root: Path, partitionSchema: StructType, partitions: Seq[PartitionDirectory]) extends FileIndex {
  override def listFiles(partitionFilters: Seq[Expression], dataFilters: Seq[Expression]): Seq[PartitionDirectory] = partitions

  override def rootPaths: Seq[Path] = Seq(root)

  override def inputFiles: Array[String] = partitions.flatMap(_.files).map(_.getPath.toUri.toString).toArray

  override val sizeInBytes: Long = partitions.flatMap(_.files).map(_.getLen).sum

  override def refresh(): Unit = ()

  override def toString: String = s"SnapshotFiles[$root]"
}
