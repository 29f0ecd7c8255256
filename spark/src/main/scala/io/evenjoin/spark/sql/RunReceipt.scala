package io.evenjoin.spark.sql

import java.io.FileNotFoundException
import java.nio.charset.StandardCharsets.UTF_8
import java.util.Collections

import scala.jdk.CollectionConverters._

import org.apache.commons.io.IOUtils
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

import io.evenjoin.spark.execution.JoinOutcome
import io.evenjoin.spark.statement.RunStatement
import io.evenjoin.storage.commit.{Committed, InPlaceOutput, InputDescription, JobDescription, Manifest}
import io.evenjoin.storage.parquet.DataFile
import io.evenjoin.storage.store.Location

/**
 * Makes a statement take effect once for each run id. A write of a whole folder has the [[id]] in its manifest. One that adds
 * to a folder has it in the record of its moves, and leaves a hidden file with that name before it deletes the record.
 * That file lists the written ones, one on each line.
 *
 * @param change what the statement does with the query's rows
 */
private final class RunReceipt(
    spark: SparkSession, runId: String, query: LogicalPlan, written: Option[LogicalPlan], change: Seq[Any], details: Seq[Any],
    hadoop: Configuration, root: Path)
    extends RunStatement(spark, runId, query, written, change, details, root.toString) {
  import RunReceipt._

  def exists: Boolean = receipts.contains(id)

  /** A retry may have dropped the partition that this statement had filled. But a compaction removes files too, and keeps their rows. */
  def requireItsFiles(): Unit = {
    val files = root.getFileSystem(hadoop)
    val stream = files.open(path)
    val names = try IOUtils.readLines(stream, UTF_8).asScala finally stream.close()
    for (gone <- names.find(name => !files.exists(Location.child(root, name)))) {
      throw ambiguous(
        s"but its file $gone has since been removed",
        s"If the rows are still there, as after a compaction, leave the statement out. To write them all again, delete $path.")
    }
  }

  def write(output: InPlaceOutput, files: Seq[DataFile]): Unit = output.mark(File + id, listOf(files))

  def writeToObjectStore(files: Seq[DataFile]): Unit = {
    val stream = root.getFileSystem(hadoop).create(path)
    try stream.write(listOf(files)) finally stream.close()
  }

  private def path = new Path(root, File + id)

  /** The ids in the folder that have this shape. */
  def receipts: Seq[String] =
    try root.getFileSystem(hadoop).listStatus(root).toSeq.map(_.getPath.getName).filter(_.startsWith(File + shape)).map(_.stripPrefix(File))
    catch { case _: FileNotFoundException => Nil }
}

private object RunReceipt {
  private val File = ".evenjoin-"

  private def listOf(files: Seq[DataFile]): Array[Byte] = files.map(_.name + "\n").mkString.getBytes(UTF_8)

  /** The outcome of a statement whose run has already taken effect. */
  def nothingWritten: Committed = {
    val none = new InputDescription("", 0, 0, "")
    val job = new JobDescription(none, none, Collections.emptyMap[String, String])
    new Committed(Manifest.of("", job, Collections.emptyList[DataFile], JoinOutcome.reportWithoutJoin(0)), true)
  }
}
