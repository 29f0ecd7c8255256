package io.evenjoin.spark.tableformat

import io.evenjoin.spark.operator.EvenJoinExec
import io.evenjoin.spark.plan.WholeStatements
import io.evenjoin.spark.shim.SinceSpark40
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.{ColumnarRule, FileSourceScanExec, FilterExec, ProjectExec, SparkPlan, UnionExec}
import org.apache.spark.sql.execution.datasources.{FileIndex, PartitionDirectory}
import org.apache.spark.sql.types.{DoubleType, FloatType, StructType}

/**
 * Lets our Parquet reader read a table under our join. It replaces the format's scan by a plain scan of the files that
 * the format has chosen, if those hold exactly the scan's rows.
 */
abstract class PlainParquetInputs extends ColumnarRule with PredicateHelper {

  /**
   * A plain scan with the same output, if the operator is this format's scan and its files allow.
   *
   * @param filters what the operators above ask of each row
   * @param used the columns that they read. The output may lack others.
   */
  protected def plain(operator: SparkPlan, filters: Seq[Expression], used: AttributeSet): Option[SparkPlan]

  override def preColumnarTransitions: Rule[SparkPlan] = _.transform { case join: EvenJoinExec =>
    join.mapChildren(side => input(side, Nil, side.outputSet))
  }

  /**
   * A scan of the snapshot's rows.
   *
   * @param stored the first columns of the snapshot's files, under its names for them. It gets new ones for the rest.
   * @param partitionColumns likewise
   * @param output the original's columns in terms of those, if rows are deleted
   */
  protected def scanOf(
      original: SparkPlan,
      snapshot: PlainSnapshot,
      stored: Seq[Attribute],
      partitionColumns: Seq[Attribute],
      output: Seq[NamedExpression]): SparkPlan = {
    def all(first: Seq[Attribute], schema: StructType) = first ++ DataTypeUtils.toAttributes(schema).drop(first.size)
    def tagged(node: SparkPlan) = inPlaceOf(original, node)
    val columns = all(stored, snapshot.stored) ++ all(partitionColumns, snapshot.files.partitionSchema)
    val scan = tagged(SinceSpark40.fileScan(snapshot.relation(snapshot.files), columns))
    snapshot.isLive(columns).fold(scan)(isLive => tagged(ProjectExec(output, tagged(FilterExec(isLive, scan)))))
  }

  private def input(plan: SparkPlan, filters: Seq[Expression], used: AttributeSet): SparkPlan = plan match {
    case _ if plan.expressions.exists(_.exists(asksForItsFile)) => plan
    case FilterExec(condition, child) =>
      val (all, read) = (filters ++ splitConjunctivePredicates(condition), used ++ condition.references)
      val ours = plain(child, all, read).map(_.transformUp { case scan: FileSourceScanExec => skipping(condition, scan) })
      plan.withNewChildren(Seq(ours.getOrElse(input(child, all, read))))
    case ProjectExec(columns, child) =>
      // Under deletion vectors, Delta builds a struct of each file's metadata, even if nothing reads it.
      val needed = columns.filter(column => used.contains(column) || !column.deterministic)
      val ours = input(child, filters, AttributeSet(needed.flatMap(_.references)))
      if (ours eq child) plan else inPlaceOf(plan, ProjectExec(needed, ours))
    case _: UnionExec if WholeStatements.chains(plan.conf) => plan.mapChildren(branch => input(branch, Nil, branch.outputSet))
    case _ => plain(plan, filters, used).getOrElse(plan)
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
  private def skipping(condition: Expression, scan: FileSourceScanExec): SparkPlan = {
    val stored = AttributeMap(scan.output.take(scan.requiredSchema.size).map(column => column -> column))
    val usable = splitConjunctivePredicates(condition).takeWhile(_.deterministic)
      .filter(filter => filter.references.forall(stored.contains) && !filter.exists(_.isInstanceOf[PlanExpression[_]]))
      .filterNot(_.exists(part => part.dataType == FloatType || part.dataType == DoubleType))
    inPlaceOf(scan, scan.copy(dataFilters = usable.map(_.transform { case column: Attribute => stored(column) })))
  }

  private def inPlaceOf(original: SparkPlan, node: SparkPlan): SparkPlan = {
    node.copyTagsFrom(original)
    node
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
