package io.evenjoin.spark.tableformat

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.sql.{DirectWrite, WriteSource, WriteTarget}
import io.evenjoin.spark.write.{PartitionText, Partitioning}
import io.evenjoin.storage.commit.{Manifest, Output}
import io.evenjoin.storage.parquet.{DataFile, FileOptions}
import io.evenjoin.storage.tableformat.NewDataFiles
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{AliasHelper, Cast, Expression, NamedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project}
import org.apache.spark.sql.types.StringType
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * The new data files of one write to an Iceberg or Delta table. Our writer makes them, and the format's own library
 * then commits them.
 *
 * {{{
 *   the format's commit  <-- each file's location, partition values and statistics
 *     WriteDataFiles
 *       rows             the table's constraints; its stored columns, then a column for each partition value
 *         query          any that our write takes
 * }}}
 */
abstract class TableFiles extends SQLConfHelper with AliasHelper {
  @volatile private var written: Seq[(String, DataFile)] = _

  protected def output: NewDataFiles

  protected def fileOptions: FileOptions = FileOptions.DEFAULT

  /** The names of the last columns of [[rows]]. */
  protected def partitionFields: Seq[String]

  /**
   * Puts what the table needs over an optimized query. The optimizer must not see it: it would push a constraint under
   * the join, to fail on rows that are not written.
   */
  protected def rows(query: LogicalPlan): LogicalPlan

  /** Once the write has run: the files, each with its location. */
  protected def files: Seq[(String, DataFile)] = written

  /** The write as ours, or why it must fall back to the format's own writer. */
  def writeOf(query: LogicalPlan): Either[Fallback, DirectWrite] = {
    val target = new Target(rows(query))
    WriteSource.of(target.columns, target.query).map(DirectWrite(_, target))
  }

  override def toString: String = s"$output${if (partitionFields.isEmpty) "" else partitionFields.mkString(", by [", ", ", "]")}"

  private final class Target(override val query: LogicalPlan) extends WriteTarget {
    private val (stored, values) = query.output.splitAt(query.output.size - partitionFields.size)

    /** A write to one given partition need not sort its rows into partitions. */
    private val fixed = Some(values.map(constant(_, query))).filter(_.forall(_.nonEmpty)).map(_.flatten.map(_.orNull))

    override def columns: Seq[NamedExpression] = if (fixed.isEmpty) query.output else stored

    override def partitioning: Partitioning = {
      val fields = (stored.size until columns.size).zip(partitionFields).map { case (ordinal, name) =>
        new Partitioning.Field(ordinal, name)
      }
      new Partitioning(fields.asJava, conf.sessionLocalTimeZone)
    }

    override def fileOptions: FileOptions = TableFiles.this.fileOptions

    override def output(spark: SparkSession): Output = TableFiles.this.output

    override def overwrites: Boolean = true

    override def description: String = s"${TableFiles.this}, committed in one snapshot: all or nothing"

    private def withPartition(file: DataFile): DataFile = fixed.fold(file)(texts => file.withPartition(texts.asJava))

    override def afterCommit(spark: SparkSession, manifest: Manifest): Unit =
      written = TableFiles.this.output.describe((location, file) => location -> withPartition(file)).asScala.toSeq
  }

  /** The value as text, or as None for null, if it is the same in every row. */
  private def constant(value: Expression, plan: LogicalPlan): Option[Option[String]] = plan match {
    case _ if value.foldable =>
      val zone = conf.sessionLocalTimeZone
      Try(value.eval()).filter(PartitionText.canHold(_, value.dataType, zone))
        .map(_ => Option(Cast(value, StringType, Some(zone)).eval()).map(_.toString)).toOption
    case project: Project => constant(replaceAlias(value, getAliasMap(project)), project.child)
    case filter: Filter => constant(value, filter.child)
    case _ => None
  }
}
