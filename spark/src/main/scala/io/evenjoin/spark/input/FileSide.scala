package io.evenjoin.spark.input

import scala.annotation.tailrec
import scala.collection.compat._
import scala.jdk.OptionConverters._

import io.evenjoin.spark.nested.LeafColumns
import io.evenjoin.spark.projection.{Pipeline, ScanProjection}
import io.evenjoin.spark.rows.{Expressions, Infallible, NullOnError}
import io.evenjoin.spark.scan.ParquetScan
import io.evenjoin.spark.shim.FileScans
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution._

/**
 * A side that is a file scan under filters and projections, which we can evaluate on our own reader's batches.
 *
 * @param conjuncts in the order in which they are evaluated
 * @param values the side's columns, in terms of the scan's
 */
private[spark] final class FileSide(
    val scan: FileSourceScanExec,
    nodes: Seq[SparkPlan],
    val conjuncts: Seq[Expression],
    values: AttributeMap[Expression]) {

  /** Whether its rows are the scan's, so that their number is known from the footers. */
  def keepsRows: Boolean = conjuncts.isEmpty

  /** Whether its columns are the scan's too. */
  def isPlain: Boolean = keepsRows && values.values.forall(_.isInstanceOf[Attribute])

  /** The size of its files, if that is the side's size, and otherwise zero. */
  def storedBytes: Long = if (isPlain) FileScans.listedBytes(scan) else 0L

  /** Reads the footers. Empty if the files need Spark's reader. */
  def open(): Option[ParquetScan] = {
    (nodes.flatMap(_.expressions) ++ scan.dataFilters).foreach(Subqueries.await)
    (if (keepsRows) ParquetScan.of(scan) else ParquetScan.pruned(scan)).toScala
  }

  /** The same side on an open reader. It reads a struct's field as that leaf, and has the leaves as further columns. */
  def on(reader: ParquetScan): FileSide = {
    val leaves = LeafColumns.of(scan.output)(reader.leavesOf)
    val own = values.toSeq.map { case (column, value) => column -> leaves.readingLeaves(value) }
    val further = leaves.parts.values.flatten.map(leaf => leaf -> (leaf: Expression))
    new FileSide(scan, nodes, conjuncts.map(leaves.readingLeaves), AttributeMap(own ++ further))
  }

  /** The filter and projection that turn the scan's batches into these columns of the side. */
  def projection(columns: Seq[Attribute]): ScanProjection = {
    val wanted = columns.map(values)
    val stored = (wanted ++ conjuncts).flatMap(_.references.toSeq).distinctBy(_.exprId)
    // Like Spark's filter, and unlike AND, this stops at a conjunct that is null.
    val condition = conjuncts.foldRight[Expression](Literal.TrueLiteral)(If(_, _, Literal.FalseLiteral))
    new ScanProjection(Expressions.list(stored), condition, Expressions.list(wanted))
  }

  /** The scan's own column behind one that may have been renamed. A computed one stays as it is. */
  def origin(column: Attribute): Attribute = Some(values(column)).collect { case plain: Attribute => plain }.getOrElse(column)
}

private[spark] object FileSide {

  /**
   * A scan may run several times, so a UDF or a random function stays with Spark, which computes the side once.
   *
   * @param droppedIfNull keys whose null rows the join drops by itself
   */
  def of(side: SparkPlan, droppedIfNull: Seq[Expression]): Option[FileSide] = for {
    (scan, nodes) <- scanUnder(side, Nil)
    if nodes.flatMap(_.expressions).forall(each => each.deterministic && !Expressions.callsUdf(each))
    pipeline = Pipeline.of(nodes, side.output, identity)
    if !pipeline.operations.exists(_.isInstanceOf[Pipeline.Define])
  } yield {
    val values = AttributeMap(side.output.zip(pipeline.output))
    val conjuncts = pipeline.operations.collect { case Pipeline.Keep(conjunct) => conjunct }
    val keysOfScan = droppedIfNull.flatMap(nullIfAnyIs).map(_.transformUp { case column: Attribute => values(column) })
    val implied = ExpressionSet(keysOfScan.map(IsNotNull(_)))
    val needless = conjuncts.forall(implied.contains) && pipeline.output.forall(Infallible(_))
    // Spark's reader skips pages by the conjuncts that cannot fail, so those go first: the others must not see more
    // rows than in Spark.
    new FileSide(scan, nodes, if (needless) Nil else conjuncts.sortBy(!Infallible(_)), values)
  }

  /** The value, and those under its casts. */
  private def nullIfAnyIs(value: Expression): Seq[Expression] = value match {
    case _: Cast | _: NullOnError => value +: nullIfAnyIs(value.children.head)
    case _ => Seq(value)
  }

  @tailrec
  private def scanUnder(plan: SparkPlan, above: List[SparkPlan]): Option[(FileSourceScanExec, Seq[SparkPlan])] = plan match {
    case scan: FileSourceScanExec => Some((scan, above))
    case _: WholeStageCodegenExec | _: InputAdapter | _: ColumnarToRowExec => scanUnder(plan.children.head, above)
    case _: ProjectExec | _: FilterExec => scanUnder(plan.children.head, plan :: above)
    case _ => None
  }
}
