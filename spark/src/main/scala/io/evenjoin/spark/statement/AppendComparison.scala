package io.evenjoin.spark.statement

import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.statement.ColumnSources.{Chance, Inputs, Source, Varying}
import io.evenjoin.storage.commit.RowComparison
import io.evenjoin.storage.commit.RowComparison.{Files, Overlap}
import io.evenjoin.storage.store.Location
import org.apache.hadoop.fs.Path
import org.apache.spark.SparkException
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.{DataFrame, Row, SparkSession}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, UnsafeProjection, XXH64}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.functions.{expr, input_file_name}
import org.apache.spark.sql.sources.DataSourceRegister
import org.apache.spark.sql.types.{DoubleType, FloatType, StructField, StructType}
import org.apache.spark.unsafe.types.UTF8String
import org.slf4j.LoggerFactory
import scala.jdk.CollectionConverters._

/**
 * Compares two runs of an append by reading their files. Each row gets two hashes: ''whole'' leaves out the columns
 * that may differ by chance, and ''stable'' has only those that come from the inputs alone.
 *
 * {{{
 *                  id   cost   f(id)   now()   uuid()
 *   whole           x    x      x       x                are the two runs' rows the same?
 *   stable          x                                    is this the same row, whatever else a run makes of it?
 * }}}
 *
 * If the sums of the hashes show that the rows are the same, as in most reruns, nothing is shuffled.
 */
private[spark] final class AppendComparison(spark: SparkSession, root: Path, write: InsertIntoHadoopFsRelationCommand) extends RowComparison {
  import AppendComparison._

  /** Text does not keep every value, and the interrupted run may be another statement, whose files have other types. */
  override def compare(files: Files, sameInputs: Boolean, sameConstants: Boolean): Overlap =
    try if (Seq("parquet", "orc").contains(format)) compareRows(files, sameInputs, sameConstants) else RowComparison.UNKNOWN
    catch {
      case failure: SparkException =>
        LoggerFactory.getLogger(classOf[AppendComparison]).warn(s"Could not compare the rows of two appends to $root", failure)
        RowComparison.UNKNOWN
    }

  private def format: String = Some(write.fileFormat).collect { case known: DataSourceRegister => known.shortName() }.getOrElse("")

  private def compareRows(files: Files, sameInputs: Boolean, sameConstants: Boolean): Overlap = spark.withActive {
    val sources = RunningStatement.query(spark).map(new ColumnSources(_, constantsVary = !sameConstants).columns)
      .getOrElse(write.outputColumns.map(_ => Set[Source](Varying)))
    def isIgnored(column: Int) =
      sources(column)(Chance) && sources(column).forall(source => source == Chance || source == Inputs && sameInputs)
    // A function of floating-point numbers may round differently on another machine.
    def isStable(column: Int) =
      sources(column).forall(_ == Inputs) && !Seq(FloatType, DoubleType).contains(write.outputColumns(column).dataType)
    def read(names: java.util.List[String]) = hashes(names.asScala.map(name => Location.child(root, name)).toSeq, !isIgnored(_), isStable)

    val (arrived, pending, own) = (read(files.arrived), read(files.pending), read(files.own))
    val later = writtenSince(files)
    if (later.isEmpty && total(own) == total(arrived ++ pending)) new Overlap(false, false, true, true, false, false)
    else overlap(Seq(arrived, pending, own, hashes(later, _ => false, isStable)))
  }

  /**
   * The files that other writes have added since the interrupted run, in the folders that its pending files were meant
   * for.
   */
  private def writtenSince(files: Files): Seq[Path] = files.pending.asScala.headOption.toSeq.flatMap { first =>
    val store = root.getFileSystem(spark.sessionState.newHadoopConf())
    val since = store.getFileStatus(Location.child(root, first)).getModificationTime
    val arrived = files.arrived.asScala.map(new Path(_).getName).toSet
    val folders = files.pending.asScala.map(name => partitionFolders(name, write.partitionColumns.size).mkString("/")).distinct
    val existing = folders.map(Location.child(root, _)).filter(folder => store.exists(folder) && store.getFileStatus(folder).isDirectory)
    val recent = existing.flatMap(store.listStatus(_).toSeq).filter(file => file.isFile && file.getModificationTime >= since)
    recent.map(_.getPath).filterNot(file => arrived(file.getName) || file.getName.matches("[._].*")).toSeq
  }

  /** The two hashes of each row, over the columns at the given ordinals of the query. */
  private def hashes(files: Seq[Path], inWhole: Int => Boolean, inStable: Int => Boolean): RDD[(Long, Long)] = {
    val partitions = write.partitionColumns.map(column => write.outputColumns.indexWhere(_.exprId == column.exprId))
    val stored = write.outputColumns.indices.diff(partitions)
    val schema = StructType(stored.map(column => StructField(write.outputColumnNames(column), write.outputColumns(column).dataType)))
    def hash(includes: Int => Boolean) = new RowHash(schema, stored.map(includes), partitions.map(includes))
    val (whole, stable) = (hash(inWhole), hash(inStable))
    if (files.isEmpty) spark.sparkContext.emptyRDD
    else spark.read.schema(schema).options(ExactlyTheseFiles).format(format).load(files.map(_.toString): _*)
      .select(expr("*"), input_file_name()).queryExecution.toRdd.map(row => (whole.of(row), stable.of(row)))
  }

  private def overlap(byOrigin: Seq[RDD[(Long, Long)]]): Overlap = {
    val rows = byOrigin.zipWithIndex.map { case (hashes, origin) => hashes.map { case (whole, stable) => Row(origin, whole, stable) } }
    val all = spark.createDataFrame(spark.sparkContext.union(rows), StructType.fromDDL("origin INT, whole BIGINT, stable BIGINT"))
    val counts = any(all, "whole", "own > arrived + pending", "own < arrived + pending", "own > 0 AND arrived > 0", "own < pending")
    val repeats = any(all, "stable", "own > 0 AND arrived > 0", "own > 0 AND pending > 0", "later > 0 AND pending > 0")
    // If each of its rows is one of the other run's, whole rows show which. A query may have no stable column at all.
    new Overlap(counts(0), counts(1), if (counts(0)) repeats(0) else counts(2), repeats(1), counts(3), repeats(2))
  }
}

private[spark] object AppendComparison {
  private val Origins = Seq("arrived", "pending", "own", "later")

  private val ExactlyTheseFiles =
    Map("__globPaths__" -> "false", "recursiveFileLookup" -> "true", "ignoreMissingFiles" -> "false", "ignoreCorruptFiles" -> "false")

  /**
   * Counts how often each origin has each hash, and returns for each condition on those counts whether any hash meets
   * it.
   */
  private def any(rows: DataFrame, hash: String, conditions: String*): Seq[Boolean] = {
    val counts = Origins.zipWithIndex.map { case (name, origin) => expr(s"count_if(origin = $origin)").as(name) }
    val tests = conditions.map(condition => s"count_if($condition) > 0")
    val met = rows.groupBy(hash).agg(counts.head, counts.tail: _*).selectExpr(tests: _*).collect().head
    conditions.indices.map(met.getBoolean)
  }

  /** The names of the innermost folders of a file's path. */
  private def partitionFolders(path: String, count: Int): Array[String] = path.split("/").dropRight(1).takeRight(count)

  private def total(hashes: RDD[(Long, Long)]): (Long, Long) =
    hashes.aggregate((0L, 0L))((sum, row) => (sum._1 + 1, sum._2 + row._1), (one, other) => (one._1 + other._1, one._2 + other._2))

  /**
   * Hashes the chosen columns of a row, and the chosen partition folders of its file. The row's last field is that
   * file's path.
   */
  private final class RowHash(schema: StructType, columns: Seq[Boolean], folders: Seq[Boolean]) extends Serializable {
    @transient private lazy val project = UnsafeProjection.create(
      schema.indices.filter(columns).map(ordinal => BoundReference(ordinal, schema(ordinal).dataType, nullable = true)))
    private var file: AnyRef = _
    private var seed = 0L

    def of(row: InternalRow): Long = {
      val path = row.getUTF8String(schema.size)
      if (path != file) {
        file = path.clone()
        val names = partitionFolders(path.toString, folders.size)
        val text = UTF8String.fromString(names.indices.filter(folders).map(names(_)).mkString("/"))
        seed = XXH64.hashUTF8String(text, 0)
      }
      val bytes = project(row)
      XXH64.hashUnsafeBytes(bytes.getBaseObject, bytes.getBaseOffset, bytes.getSizeInBytes, seed)
    }
  }
}
