package io.evenjoin.spark.sql

import java.io.FileNotFoundException
import java.nio.charset.StandardCharsets.UTF_8
import java.util.{Collections, WeakHashMap}
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._

import org.apache.commons.codec.digest.DigestUtils
import org.apache.commons.io.IOUtils
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.SparkContext
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.analysis.NamedRelation
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions.{AttributeReference, Literal, UserDefinedExpression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.types.DataType

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.execution.JoinOutcome
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.SessionScope
import io.evenjoin.spark.statement.{RunningStatement, StatementDigest}
import io.evenjoin.storage.commit.{Committed, InPlaceOutput, InputDescription, JobDescription, Manifest, Statement}
import io.evenjoin.storage.parquet.DataFile
import io.evenjoin.storage.store.Location
import io.evenjoin.storage.parquet.DataFile

/**
 * Makes a statement take effect once for each run id. A write of a whole folder has the [[id]] in its manifest. One that adds
 * to a folder has it in the record of its moves, and leaves a hidden file with that name before it deletes the record.
 * That file lists the written ones, one on each line.
 *
 * @param change what the statement does with the query's rows
 */
private final class RunReceipt(spark: SparkSession, runId: String, query: LogicalPlan, change: Seq[Any], hadoop: Configuration, root: Path) {
  import RunReceipt._

  private val written = RunningStatement.query(spark)
  private val digest = SessionScope.run(spark)(StatementDigest.of(spark, query, written, runId +: change, ignored = _ => false))

  private val ofAnyConstants = Prefix + digest.shape.take(HexDigits)

  /** It has no dash, since it becomes one part of a record's name on an object store. */
  val id: String = {
    val plan = ScannedFiles.withoutStages(written.getOrElse(query))
    ofAnyConstants + DigestUtils.sha256Hex((Seq(digest.form) ++ tablesOf(plan) ++ detailsOf(plan)).mkString("\n")).take(HexDigits)
  }

  private val earlierSuccess = Option(succeeded(spark).get((root, id)))

  /** Whether an interrupted write is that of another run or statement, which settles it by itself. */
  def isOfAnother(interrupted: String): Boolean = interrupted.startsWith(Prefix) && !interrupted.startsWith(ofAnyConstants)

  def exists: Boolean = receipts.contains(id)

  /** Other constants may be the time of a retry, or what makes this the next load. */
  def requireNoOtherConstants(): Unit =
    if (receipts.exists(_ != id)) throw ambiguous("by a statement that differs from this one only in its constants or tables")

  def noteSuccess(): Unit = succeeded(spark).put((root, id), digest.text)

  /** A program that has seen the statement succeed, and runs it again on other rows, is more likely in a loop than in a retry. */
  def requireNoLoop(): Unit =
    if (earlierSuccess.exists(_ != digest.text || digest.reads.compareTo(Statement.Reads.TIME) > 0)) {
      throw ambiguous("by this statement in this application, and its inputs may have changed since")
    }

  /** A retry may have dropped the partition that this statement had filled. But a compaction removes files too, and keeps their rows. */
  def requireItsFiles(): Unit = {
    val files = root.getFileSystem(hadoop)
    val stream = files.open(path)
    val names = try IOUtils.readLines(stream, UTF_8).asScala finally stream.close()
    for (gone <- names.find(name => !files.exists(Location.child(root, name)))) {
      throw new EvenJoinException(
        ErrorCode.AMBIGUOUS_RERUN,
        s"The run '$runId' has already written to $root, but its file $gone has since been removed. This statement has written nothing.",
        s"If the rows are still there, as after a compaction, leave the statement out. To write them all again, delete $path.")
    }
  }

  def write(output: InPlaceOutput, files: Seq[DataFile]): Unit = output.mark(File + id, listOf(files))

  def writeToObjectStore(files: Seq[DataFile]): Unit = {
    val stream = root.getFileSystem(hadoop).create(path)
    try stream.write(listOf(files)) finally stream.close()
  }

  private def path = new Path(root, File + id)

  private def ambiguous(how: String) = new EvenJoinException(
    ErrorCode.AMBIGUOUS_RERUN,
    s"The run '$runId' has already written to $root, $how. This statement has written nothing.",
    "If it is a retry, the rows are there. If it is another load, give it a run id of its own.")

  private def receipts: Seq[String] =
    try root.getFileSystem(hadoop).listStatus(root).toSeq.map(_.getPath.getName).filter(_.startsWith(File + ofAnyConstants)).map(_.stripPrefix(File))
    catch { case _: FileNotFoundException => Nil }
}

private object RunReceipt {
  private val File = ".evenjoin-"
  private val Prefix = "run"
  private val HexDigits = 32

  private val Succeeded = new WeakHashMap[SparkContext, ConcurrentHashMap[(Path, String), String]]

  private def succeeded(spark: SparkSession) = synchronized {
    Succeeded.computeIfAbsent(spark.sparkContext, _ => new ConcurrentHashMap[(Path, String), String])
  }

  private def listOf(files: Seq[DataFile]): Array[Byte] = files.map(_.name + "\n").mkString.getBytes(UTF_8)

  /** What a digest's form leaves out, such as which field of a struct is taken, DISTINCT, or the direction of a sort. */
  private def detailsOf(plan: LogicalPlan): Seq[String] = plan.collectWithSubqueries { case node =>
    val ofExpressions = node.expressions.flatMap(_.flatMap[String] {
      case _: Literal | _: AttributeReference => Nil
      case function: UserDefinedExpression => Seq(function.name)
      case expression => expression.productIterator.toList.collect {
        case kind: DataType => kind.catalogString
        case value @ (_: Boolean | _: Int) => value.toString
        case choice: Product if choice.productArity == 0 => choice.productPrefix
      }
    })
    (node.productIterator.toList.collect { case flag: Boolean => flag.toString } ++ ofExpressions).mkString(" ")
  }

  private def tablesOf(plan: LogicalPlan): Seq[String] = plan.collectWithSubqueries {
    case table: LogicalRelation =>
      Some(table.relation).collect { case files: HadoopFsRelation => files.location.rootPaths.mkString("\n") }.getOrElse(table.relation.toString)
    case table: HiveTableRelation => table.tableMeta.qualifiedName
    case table: NamedRelation => table.name
  }

  /** The outcome of a statement whose run has already taken effect. */
  def nothingWritten: Committed = {
    val none = new InputDescription("", 0, 0, "")
    val job = new JobDescription(none, none, Collections.emptyMap[String, String])
    new Committed(Manifest.of("", job, Collections.emptyList[DataFile], JoinOutcome.reportWithoutJoin(0)), true)
  }
}
