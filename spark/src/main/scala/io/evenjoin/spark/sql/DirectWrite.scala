package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.operator.{EvenJoinExec, ForcedJoin, PlannedJoin, WrittenColumns}
import io.evenjoin.spark.write.{CommittedJoin, InputFiles, Partitioning, SizeLimit, WriteRequest}
import io.evenjoin.storage.commit.{AppendOutput, Committed, FolderOutput, JobDescription, Output}
import java.util.UUID
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.Join
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, WriteFiles}
import scala.jdk.CollectionConverters._

/** A Parquet write of a join's own columns, which goes straight from tiles to files. */
final case class DirectWrite(
    write: InsertIntoHadoopFsRelationCommand,
    join: Join,
    selection: WrittenColumns,
    effect: DirectWrite.Effect) {

  /** Throws if the folder is not one that we may write. */
  def check(spark: SparkSession): Unit = job(spark).checkOutput()

  def run(spark: SparkSession, operator: EvenJoinExec): Committed = {
    val schema = DataTypeUtils.fromAttributes(write.outputColumns)
    try job(spark).run(() => PlannedJoin.of(schema, ForcedJoin.of(operator, selection)), JoinProgress.NONE)
    catch {
      case unknown: EvenJoinException if effect == DirectWrite.Append && unknown.code == ErrorCode.COMMIT_UNKNOWN =>
        throw AppendOutput.unknown(write.outputPath, unknown)
    }
  }

  override def toString: String = {
    val folders = if (write.partitionColumns.isEmpty) "" else write.partitionColumns.map(_.name).mkString(", by [", ", ", "]")
    s"${write.outputPath}$folders, ${effect.description}"
  }

  private def query = write.query match {
    case files: WriteFiles => files.child
    case other => other
  }

  private def job(spark: SparkSession) = new CommittedJoin(spark, InputFiles.of(join), output(spark), request(spark))

  private def output(spark: SparkSession): Output = {
    val hadoop = spark.sessionState.newHadoopConf()
    if (effect == DirectWrite.Append) AppendOutput.of(hadoop, write.outputPath.toString)
    else FolderOutput.of(hadoop, write.outputPath.toString).replacingPartitions
  }

  /**
   * The request has a random id: a query's text does not decide its result, so no write takes
   * another's result for its own.
   */
  private def request(spark: SparkSession): WriteRequest = {
    val text = s"${join.joinType.sql} JOIN ON ${join.condition.get.sql}"
    val digest = if (effect == DirectWrite.Append) StatementDigest.of(spark, query, write.partitionColumns.map(_.name).toString) else None
    val options = (Map(WriteRequest.SQL -> text, "write" -> UUID.randomUUID.toString) ++ digest.map(JobDescription.STATEMENT -> _)).asJava
    val fields = write.partitionColumns.map { column =>
      new Partitioning.Field(write.outputColumns.indexWhere(_.exprId == column.exprId), column.name)
    }
    val partitioning = new Partitioning(fields.asJava, spark.sessionState.conf.sessionLocalTimeZone)
    new WriteRequest(write.outputPath.toString, effect.overwrites, "", "", options, SizeLimit.FREE_SPACE, partitioning)
  }
}

object DirectWrite {

  /**
   * What the write does to its folder, given its save mode and what the folder holds.
   *
   * @param description for the plan, with what a reader may see meanwhile
   */
  sealed abstract class Effect(val description: String) {
    def overwrites: Boolean = this != Append
  }

  /**
   * Creates the folder. `overwrites` is whether it may replace one that has appeared since
   * planning.
   */
  final case class Create(override val overwrites: Boolean) extends Effect("creates the folder: all or nothing")

  case object ReplaceFlat
      extends Effect(
        "replaces a flat folder, whole or missing: a reader meanwhile gets the old rows, the new rows, no files, or an error; " +
          "outside HDFS, if the commit fails halfway, it may get only some of the old rows")

  case object ReplacePartitioned
      extends Effect("replaces a partitioned folder, not atomic: a reader meanwhile may get only some partitions, without an error")

  case object Append
      extends Effect("appends, not atomic: a reader may get only some of the new files, and after a crash until the statement is run again")
}
