package io.evenjoin.spark.statement

import java.util.{UUID, WeakHashMap}

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.commons.codec.digest.DigestUtils
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

import io.evenjoin.spark.shim.SessionScope
import io.evenjoin.storage.commit.{RunAttempt, RunRecord, Statement, StatementKey}

/**
 * Describes a write under a run id for its [[io.evenjoin.storage.commit.RunWrite]].
 *
 * @param query the written rows, optimized
 * @param format its class and options, unless those do not change what a reader gets
 */
private[spark] final class RunStatement(
    spark: SparkSession, runId: String, write: InsertIntoHadoopFsRelationCommand, query: LogicalPlan,
    format: Seq[(String, Seq[(String, String)])], overwritesDynamically: Boolean) {
  import RunStatement._

  private val written = RunningStatement.asAnalysed(spark, write).map(_.query)
  private val names = write.outputColumnNames
  private val layout = Seq(write.partitionColumns.map(_.name), write.staticPartitions.toSeq.sorted)

  /** As version 0.3 has digested it in its ids. */
  private val storedChange = Seq[Any](write.mode, names) ++ layout

  /** The first try of a statement may create the folder that its retry overwrites. */
  private val change = Seq[Any](write.mode == SaveMode.Append, overwritesDynamically) ++ layout

  private val digest = SessionScope.run(spark)(StatementDigest.of(spark, query, written, runId +: storedChange, ignored = _ => false))

  private val identity = written.toRight("its plan").flatMap { plan =>
    // Such files may be read by position.
    val details = format.map { case (kind, options) => (kind, options.filterNot(_._1.equalsIgnoreCase("partitionOverwriteMode")), names) }
    SessionScope.run(spark)(StatementIdentity.of(plan, names, change ++ details))
  }

  /**
   * A statement without an identity has another each time that it runs. There is no dash in an id, since it becomes one part of a
   * record's name on an object store.
   */
  val key: StatementKey = SessionScope.run(spark) {
    val unique = DigestUtils.sha256Hex(s"$ThisDriver ${RunningStatement.id(spark).getOrElse(UUID.randomUUID)} $layout")
    val shape = Prefix + digest.shape.take(HexDigits)
    val id = shape + written.flatMap(StatementIdentity.withAllColumns(_, storedChange ++ format).toOption).getOrElse(unique).take(HexDigits)
    val outline = written.flatMap(StatementIdentity.outlineOf(_, names, change)).getOrElse(shape)
    new StatementKey(id, identity.getOrElse(unique), shape, outline, if (digest.reads == Statement.Reads.UNVERSIONED) unique else digest.inputs)
  }

  /** Equal for two runs of the statement only if they would give the same rows. */
  val rows: String = if (digest.reads.compareTo(Statement.Reads.TIME) > 0 || !query.deterministic) UUID.randomUUID.toString else digest.text

  def unknownPart: Option[String] = identity.left.toOption
}

private[spark] object RunStatement {
  private val Prefix = "run"
  private val HexDigits = 32
  private val ThisDriver = UUID.randomUUID

  private final case class Attempt(runId: String, target: Path, state: RunAttempt)

  private final class OfSession {
    val first: RunAttempt = new RunAttempt
    val attempts: mutable.Map[String, Attempt] = mutable.Map.empty
    val lineage: RunLineage = new RunLineage
  }

  private val Sessions = new WeakHashMap[SparkSession, OfSession]

  /** Whether the record of an interrupted commit has this from a statement under a run id. */
  def isId(text: String): Boolean = text.startsWith(Prefix)

  /** Each session is one try. An application would not do, since a server runs a job and its retry in the same one. */
  def attemptOf(spark: SparkSession, runId: String, target: Path, record: RunRecord): RunAttempt = synchronized {
    val session = Sessions.computeIfAbsent(ownerOf(spark), _ => new OfSession)
    session.attempts.getOrElseUpdate(record.toString, Attempt(runId, target, session.first.onAnotherTarget)).state
  }

  /** The folders that the session has written under this id, and of which the test holds. */
  def targets(spark: SparkSession, runId: String)(test: RunAttempt => Boolean): Seq[Path] = synchronized {
    Option(Sessions.get(ownerOf(spark))).toList.flatMap(_.attempts.values).filter(known => known.runId == runId && test(known.state)).map(_.target)
  }

  /** The ids under which the session has changed this folder, or one above it. */
  def idsOf(spark: SparkSession, folder: Path): Seq[(String, Path)] = synchronized {
    Option(Sessions.get(ownerOf(spark))).toList.flatMap(_.attempts.values)
      .filter(known => s"${folder.toUri.getPath}/".startsWith(s"${known.target.toUri.getPath}/")).map(known => known.runId -> known.target)
  }

  /** None until the session has used a run id. */
  def lineageOf(spark: SparkSession): Option[RunLineage] = synchronized(Option(Sessions.get(ownerOf(spark))).map(_.lineage))

  /** A stream runs in a copy of the session that has started it, and belongs to that one's try. */
  private def ownerOf(spark: SparkSession): SparkSession =
    MicroBatch.runningStream(spark)
      .flatMap(id => Sessions.keySet.asScala.find(other => (other.sparkContext eq spark.sparkContext) && other.streams.get(id) != null))
      .getOrElse(spark)

  def note(spark: SparkSession, step: RunLineage.Step): Unit = lineageOf(spark).foreach(_.add(step))
}
