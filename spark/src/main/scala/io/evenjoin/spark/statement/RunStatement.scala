package io.evenjoin.spark.statement

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.SessionScope
import io.evenjoin.storage.commit.WriteKind
import io.evenjoin.storage.commit.WriteKind.Mode
import java.util.WeakHashMap
import org.apache.commons.codec.digest.DigestUtils
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import scala.collection.mutable

/**
 * Describes a statement for its [[io.evenjoin.storage.commit.RunWrite]], and keeps its session from making a second write to
 * the same target under the same id. In another session, that write would pass for the first one's retry.
 *
 * @param folder without symbolic links
 * @param partition the folder that its PARTITION clause names, or ""
 */
private[spark] final class RunStatement(spark: SparkSession, write: InsertIntoHadoopFsRelationCommand, folder: Path, partition: String) {
  import RunStatement._

  /** As the user has set it. */
  val givenId: String = Setting.RUN_ID.text(spark.sessionState.conf)

  /** Each micro-batch of a stream is a write of its own, and has the same name when a restart repeats it. */
  val id: String = givenId + MicroBatch.runningBatch(spark).fold("")(batch => s" $batch")

  private val written = RunningStatement.asAnalysed(spark, write).map(_.query)
  private val place = folder.toString.stripSuffix("/") + s"/$partition".stripSuffix("/") + "/"

  val kind: WriteKind = {
    val ignores = (write +: RunningStatement.outermost(spark).toSeq).exists(_.productIterator.contains(SaveMode.Ignore))
    val mode = if (ignores || write.ifPartitionNotExists) Mode.IF_MISSING else if (write.mode == SaveMode.Append) Mode.APPEND else Mode.REPLACE
    new WriteKind(partition, mode, DigestUtils.sha256Hex(written.toSeq.flatMap(TableNames.in).flatten.distinct.sorted.mkString("\n")))
  }

  def shapeIn03: String = SessionScope.run(spark) {
    val change = Seq[Any](givenId, write.mode, write.outputColumnNames, write.partitionColumns.map(_.name), write.staticPartitions.toSeq.sorted)
    StatementDigest.shapeIn03(written.getOrElse(write.query), change)
  }

  /** Call it before the write does anything. It counts while its statement runs, and for good once it has succeeded. */
  def claim(): Unit = Claims.synchronized {
    val execution = RunningStatement.id(spark)
    val claims = Claims.computeIfAbsent(spark, _ => mutable.Map.empty).getOrElseUpdate(id, mutable.Map.empty)
    for ((other, holder) <- claims if holder.isEmpty || (holder != execution && holder.exists(RunningStatement.isRunning))) {
      if (other.startsWith(place) || place.startsWith(other)) {
        throw new EvenJoinException(
          ErrorCode.UNSUPPORTED_WRITE,
          s"This session has already written to $other under the run id '$givenId', which names one write to one target. This statement has written nothing.",
          s"Give each write to a target its own id, such as '$givenId-1' and '$givenId-2', or name a different partition in each.")
      }
    }
    execution.foreach(running => claims(place) = Some(running))
  }

  def succeeded(): Unit = Claims.synchronized(Option(Claims.get(spark)).flatMap(_.get(id)).foreach(_(place) = None))
}

private[spark] object RunStatement {

  /** For each session, id and target: the execution that is writing it, or None once one has succeeded. */
  private val Claims = new WeakHashMap[SparkSession, mutable.Map[String, mutable.Map[String, Option[Long]]]]
}
