package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.operator.{EvenJoinExec, ForcedJoin, PlannedJoin, Selection}
import io.evenjoin.spark.write.{CommittedJoin, InputFiles, Partitioning, SizeLimit, WriteRequest}
import io.evenjoin.storage.commit.{Appendix, Committed, Destination, Output}
import java.util.UUID
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.Join
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import scala.jdk.CollectionConverters._

/** A Parquet write of a join's own columns. */
final case class DirectWrite(
    write: InsertIntoHadoopFsRelationCommand,
    join: Join,
    selection: Selection,
    effect: DirectWrite.Effect) {

  /** Throws if the folder is not one that we may write. */
  def check(spark: SparkSession): Unit = job(spark).checkOutput()

  def run(spark: SparkSession, operator: EvenJoinExec): Committed = {
    val schema = DataTypeUtils.fromAttributes(write.outputColumns)
    try job(spark).run(() => PlannedJoin.of(schema, ForcedJoin.of(operator, selection)), JoinProgress.NONE)
    catch {
      // The usual remedy, to run it again, would add rows twice.
      case unknown: EvenJoinException if effect == DirectWrite.Append && unknown.code == ErrorCode.COMMIT_UNKNOWN =>
        throw Appendix.unfinished(write.outputPath, unknown)
    }
  }

  override def toString: String = {
    val folders = if (write.partitionColumns.isEmpty) "" else write.partitionColumns.map(_.name).mkString(", by [", ", ", "]")
    s"${write.outputPath}, $effect$folders"
  }

  private def job(spark: SparkSession) = new CommittedJoin(spark, InputFiles.of(join), output(spark), request(spark))

  private def output(spark: SparkSession): Output = {
    val hadoop = spark.sessionState.newHadoopConf()
    if (effect == DirectWrite.Append) Appendix.to(hadoop, write.outputPath.toString)
    else Destination.of(hadoop, write.outputPath.toString).replacingPartitions
  }

  /** The text of a query does not decide its result, so no two writes count as the same job. */
  private def request(spark: SparkSession): WriteRequest = {
    val text = s"${join.joinType.sql} JOIN ON ${join.condition.get.sql}"
    val options = java.util.Map.of(WriteRequest.SQL, text, "write", UUID.randomUUID.toString)
    val fields = write.partitionColumns.map { column =>
      new Partitioning.Field(write.outputColumns.indexWhere(_.exprId == column.exprId), column.name)
    }
    val partitioning = new Partitioning(fields.asJava, spark.sessionState.conf.sessionLocalTimeZone)
    new WriteRequest(write.outputPath.toString, effect == DirectWrite.Replace, "", "", options, SizeLimit.FREE_SPACE, partitioning)
  }
}

object DirectWrite {

  /** What the write does to its folder, given its save mode and whether the folder exists. */
  sealed trait Effect
  case object Create extends Effect
  case object Replace extends Effect
  case object Append extends Effect
}
