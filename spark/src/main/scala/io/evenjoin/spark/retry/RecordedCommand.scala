package io.evenjoin.spark.retry

import io.evenjoin.spark.catalog.CatalogPartitions
import io.evenjoin.spark.retry.TableCommand._
import io.evenjoin.spark.shim.SinceSpark41
import io.evenjoin.spark.sql.{FolderTarget, RefuseLaterInput, ReplaceTableStrategy}
import io.evenjoin.spark.statement.RunStatement
import io.evenjoin.storage.commit.{RunCommand, RunRecord, StorageFailure}
import java.io.IOException
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.catalog.CatalogTableType
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{CommandExecutionMode, SQLExecution}
import org.slf4j.LoggerFactory
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * One run of a command under a run id. [[RunCommand]] decides by the files. This adds what follows from the catalog: once a drop is
 * left out, so must be the statements that made the table again.
 */
private final class RecordedCommand(spark: SparkSession, runId: String, plan: LogicalPlan, command: TableCommand) {
  private val session = SessionCommands.of(spark)
  private val name = command.target.left.toOption

  private final class Moment {
    val target: Option[CommandTarget] = command.target.fold(_.find(), Some(_))

    /** Iceberg may reach its files without Hadoop. */
    private val place: Path = target.fold(name.get.place) { found =>
      if (found.iceberg.isEmpty || Try(found.location.getFileSystem(found.hadoop(spark))).isSuccess) found.location
      else new Path(spark.sessionState.conf.warehousePath, found.location.toString.replaceAll("\\W", "_").takeRight(200))
    }

    val record: RunRecord = new RunRecord(target.fold(spark.sessionState.newHadoopConf())(_.hadoop(spark)), place, runId)

    private def attempt = RunStatement.attemptOf(spark, runId, place, record)

    /** The definition of an external table comes and goes without its files. */
    private def touchesFiles(found: CommandTarget) = command.kind != Alteration &&
      (name.isEmpty || command.query.nonEmpty || found.definition.forall(_.tableType == CatalogTableType.MANAGED))

    lazy val files: Seq[String] = target.filter(touchesFiles).toList.flatMap(_.files(spark, command.partitions))

    lazy val state: RunCommand.State = new RunCommand.State(target.exists(_.exists(spark)), files.toSet.asJava, record, attempt)

    def noteDeletionOf(removed: java.util.Set[String]): Unit = if (!removed.isEmpty) record.noteDeletionOf(attempt, removed.contains(_))
  }

  def run(): Seq[InternalRow] = {
    val before = new Moment
    val isKept = name.exists(known => session.kept.contains(known.place))
    // Spark fails, or does nothing.
    if (command.kind == Creation(false) && before.target.nonEmpty && !isKept) execute(plan)
    else {
      val record = name.fold(before.record)(known => new RunRecord(spark.sessionState.newHadoopConf(), known.place, runId))
      val (once, runs) =
        try {
          val once = new RunCommand(record, session.passed, command.identity, command.scopeText, FolderTarget.choiceOnRerun)
          once -> mustRun(once, before, before.state, isKept)
        } catch { case failure: IOException => throw StorageFailure.opening(record, failure) }
      if (runs) runAndRecord(once, before, isKept) else skip(once, before)
    }
  }

  private def mustRun(once: RunCommand, now: Moment, state: RunCommand.State, isKept: Boolean): Boolean = {
    def isNew(table: TableName) = session.created.contains(table.place)
    def mayDropKept = !isKept || once.mayDelete(state)
    command.kind match {
      case Deletion | Drop => once.mustDelete(state) || (name.exists(isNew) && once.mayDelete(state))
      case Alteration => !once.hasHappened || !session.spared.contains(name.get.place)
      case Rename(source) => if (once.hasHappened) isNew(source) && now.target.isEmpty else mayDropKept
      case _ if decidesItself(now) => true
      case Creation(_) if now.target.isEmpty => true
      case _ => once.mustWrite(state) && mayDropKept
    }
  }

  /** Our commit knows what the run has written to the folder, but not whether the table has moved on to another. */
  private def decidesItself(now: Moment): Boolean =
    ReplaceTableStrategy.commandFor(plan).exists(ours => now.target.exists(_.location == ours.write.outputPath))

  private def runAndRecord(once: RunCommand, before: Moment, isKept: Boolean): Seq[InternalRow] = {
    lazy val isOurs = decidesItself(before)
    for (query <- command.query if once.hasHappened && before.files.nonEmpty && !isOurs) RefuseLaterInput.requireNoEmptiedInput(spark, query, Nil)
    if (isKept && before.target.nonEmpty && command.kind != Drop && command.kind != Alteration && !isOurs) drop(name.get)
    name.foreach(known => session.kept.remove(known.place))
    val rows = execute(plan)
    val after = new Moment
    if (command.kind != Alteration && command.query.isEmpty) session.spared.remove(name.fold(after.target.get.location)(_.place))
    for (known <- name if after.target.nonEmpty && (before.target.isEmpty || isKept && !isOurs)) session.created.add(known.place)
    try {
      val removed = once.finish(before.state, after.state, command.kind == Deletion)
      if (command.kind == Overwrite) after.noteDeletionOf(removed)
    } catch { case failure: IOException => throw StorageFailure.unknown(after.record, failure) }
    remember(after)
    rows
  }

  private def skip(once: RunCommand, now: Moment): Seq[InternalRow] = {
    LoggerFactory.getLogger(getClass).warn(s"evenjoin: ${plan.nodeName} is left out, since an earlier try of the run '$runId' has run it.")
    val written = once.skip(now.state)
    if (command.kind == Drop || command.kind == Deletion) session.spared.add(name.fold(now.target.get.location)(_.place))
    remember(now)
    name.foreach(known => session.kept.remove(known.place))
    command.kind match {
      case Drop if now.target.nonEmpty => keep(name.get)
      // Nothing else would take away the table that this try has made for the rename.
      case Rename(source) => if (session.created.contains(source.place)) drop(source) else keep(source)
      case _ =>
    }
    // The retry may have dropped the partitions from the catalog, which leaves the files of an external table.
    for (target <- now.target if command.kind == Overwrite; table <- target.definition; partitions <- CatalogPartitions.of(spark, table, target.location)) {
      val folders = now.files.filter(written.contains).map(_.split('/').toList.init).distinct.filter(_.count(_.contains("=")) == table.partitionColumnNames.size)
      partitions.add(folders.map(_.take(table.partitionColumnNames.size).mkString("/")).distinct)
    }
    Nil
  }

  private def drop(table: TableName): Unit = execute(spark.sessionState.sqlParser.parsePlan(s"DROP TABLE ${table.sql}")): Unit

  private def keep(table: TableName): Unit = {
    session.kept.add(table.place)
    SinceSpark41.hideFromSaveAsTable(spark, TableName.of(spark, _).exists(other => session.kept.contains(other.place)))
  }

  private def remember(moment: Moment): Unit = moment.target.foreach(found => session.folders.put(SessionCommands.keyOf(found), moment.record))

  private def execute(statement: LogicalPlan): Seq[InternalRow] = {
    val execution = spark.sessionState.executePlan(statement, CommandExecutionMode.SKIP)
    SQLExecution.withNewExecutionId(execution, Some("command"))(execution.executedPlan.executeCollect()).toList
  }
}
