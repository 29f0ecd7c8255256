package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.failure.JobMonitor
import io.evenjoin.spark.guard.ReadWholeCommits
import io.evenjoin.spark.script.Statement._
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.spark.sql.{FolderTarget, JoinStatement, SparkWrite, WriteTarget}
import io.evenjoin.spark.write.WriteRequest
import io.evenjoin.storage.commit.{Baseline, FolderOutput, Manifest}
import java.io.FileNotFoundException
import java.util.Optional
import java.util.concurrent.Callable
import org.apache.spark.sql.execution.{CommandExecutionMode, SQLExecution}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import scala.jdk.OptionConverters._
import scala.util.Try

/**
 * Runs a statement so that its change is made once, however often the batch is run with the same checkpoint. Every
 * write goes through our commit, whoever computes its rows. The hard case is a statement that has begun and is not done:
 *
 * {{{
 *   an append, or an overwrite of partitions   is marked as done inside its commit, so before that it can be completed or run again
 *   a write of a whole folder                  is done if the folder's manifest names it, and is otherwise run again
 *   a CREATE TABLE or a DROP TABLE             is done if the catalog shows that, and is otherwise run again: see DroppedTable
 * }}}
 */
final class StatementRun private[script] (statement: Statement) {
  import StatementRun._
  import statement.{kind, record}

  private val spark: ClassicSession = Script.explainingMistakes(statement.script.sessionFor(statement))
  private val analysed = inSession(() => if (kind.hasQuery) Some(new AnalysedWrite(spark, statement)) else None)
  private val once = FolderTarget.Once(() => record.identity, () => markDone(), statement.script.hasLine)

  analysed.foreach(found => inSession(() => ReadWholeCommits.noteOutput(spark, found.folder)))

  /** The write, unless the statement has no query, or finds that it has nothing to write. */
  private lazy val write = analysed.map(_.write).filterNot(found => (kind == CreateAs && tableExists) || keepsPartition(found))
  private lazy val execution = write.map(spark.sessionState.executePlan(_, CommandExecutionMode.SKIP))

  /** What it reads and writes, by its text and by its analysed plan. */
  val footprint: Footprint = inSession(() => analysed.fold(statement.footprint)(found => statement.footprint.and(found.footprint)))

  /** The join that the caller must run between [[begin]] and [[finish]], or why it must call [[runInSpark]]. */
  lazy val join: Either[String, JoinStatement] = inSession(() => ReadWholeCommits.planningAhead {
    if (write.isEmpty) Left(if (kind.hasQuery) "its table or its partition exists" else "it only changes the catalog")
    else if (statement.table.isEmpty) JoinStatement.toDirectory(spark, write.get, statement.script.settingsOf(spark))
    else JoinStatement.of(execution.get, Some(once))
  })

  private lazy val inSpark: Option[SparkWrite] = write.filter(_ => join.isLeft).map { found =>
    val optimized = ReadWholeCommits.planningAhead(execution.get.optimizedPlan).asInstanceOf[InsertIntoHadoopFsRelationCommand]
    new SparkWrite(spark, found, FolderTarget.ofAnyFormat(optimized, Some(once)), record.identity, Script.unsafe)
  }

  private lazy val target: Option[WriteTarget] = join.toOption.map(_.target).orElse(inSpark.map(_.target))

  /** What it may replace: what its target holds now, or held at its turn in an application that was dropped. */
  lazy val baseline: Baseline = inSession { () =>
    record.baseline.orElseGet(() => target.filter(_.overwrites).fold(Baseline.NOTHING)(_.output(spark).baseline))
  }

  /** Throws if its target cannot be written safely. It notes the [[baseline]], since the query has just listed its inputs. */
  def check(): Unit = inSession { () =>
    target: Unit
    baseline: Unit
  }

  /** A setting of its own that tasks of a shared join could not follow. */
  def ownSetting: Optional[String] = statement.script.ownSetting(spark).toJava

  /** Runs work with the statement's settings, on the driver and in tasks. */
  def inSession[T](work: Callable[T]): T =
    Script.explainingMistakes(spark.withActive(SQLExecution.withSQLConfPropagated(spark)(work.call())))

  /** Finishes what an earlier run has left half done. Returns false if the statement is now done. */
  def begin(): Boolean = inSession { () =>
    record.requireLocked()
    if (hasHappened) {
      earlierResult.fold(afterCommit(markDone()))(finish)
    } else {
      target.flatMap(_.finishInterrupted()).foreach(earlier => finish(earlier.manifest))
      // Read the checkpoint again: finishInterrupted may have waited for the commit of a batch that had lost the lock.
      if (!record.isDone) {
        requireNoRowsOfOldVersion()
        requireNewFolder()
        requireNoOwnRowsInInput()
        execution.foreach(statement.script.checkReads.accept)
        execution.foreach(found => ScannedFiles.requireNoDanglingLink(found.optimizedPlan))
        execution.foreach(found => ScannedFiles.requireNoTableLog(found.optimizedPlan))
        record.keep(baseline)
      }
    }
    !record.isDone
  }

  /** Call it just before a commit changes anything. It throws if the batch has lost its checkpoint's lock. */
  def beforeCommit(): Unit = spark.withActive {
    requireNewFolder()
    target.foreach(_.beforeCommit())
    record.begin(if (kind == Create && !tableExists) Absent else Any)
  }

  /** Call it once the join is committed. */
  def finish(result: Manifest): Unit = afterCommit(inSession { () =>
    if (!record.begun.isPresent) record.begin(Any)
    target.foreach(_.afterCommit(spark, result))
    markDone()
  })

  /** Has Spark compute the statement's rows, or change the catalog. */
  def runInSpark(monitor: JobMonitor, progress: JoinProgress): Unit = inSession { () =>
    if (inSpark.nonEmpty) finish(inSpark.get.run(baseline, monitor, progress, () => beforeCommit()))
    else if (kind == Drop) {
      new DroppedTable(spark, statement).drop(changeCatalog(monitor, _))
      afterCommit(markDone())
    } else {
      val keepsTable = kind.createsTable && tableExists
      if (kind == CreateAs && !analysed.get.ifNotExists) throw Script.mistake(s"The table ${statement.target} already exists.")
      beforeCommit()
      if (!kind.hasQuery) changeCatalog(monitor, () => spark.sql(statement.text))
      afterCommit(if (keepsTable) record.finish(Optional.empty()) else markDone())
    }
  }

  /** Gives up if the table's name node does not answer, as a write does. Each of the change's many calls would wait for it in turn. */
  private def changeCatalog(monitor: JobMonitor, change: () => AnyRef): Unit = {
    val hadoop = spark.sessionState.newHadoopConf()
    statement.folder.flatMap(folder => Try(FolderOutput.of(hadoop, folder.toString)).toOption) match {
      case None => monitor.runReading(() => change()): Unit
      case Some(output) =>
        monitor.runWriting[AnyRef](output, JoinProgress.NONE, _ => {
          monitor.awaitWorkers()
          change()
        }): Unit
    }
  }

  private def afterCommit(step: => Unit): Unit = record.afterCommit(() => step)

  private def tableExists = statement.table.exists(spark.sessionState.catalog.tableExists)

  private def keepsPartition(found: InsertIntoHadoopFsRelationCommand) = found.ifPartitionNotExists &&
    found.catalogTable.exists(table => spark.sessionState.catalog.listPartitions(table.identifier, Some(found.staticPartitions)).nonEmpty)

  private def hasHappened: Boolean = record.begun.toScala.exists { state =>
    if (kind == Drop) new DroppedTable(spark, statement).wasDropped(state)
    else if (kind == Create) state == Absent && tableExists
    else earlierResult.nonEmpty
  }

  private lazy val earlierResult: Option[Manifest] = analysed.flatMap { found =>
    val hadoop = spark.sessionState.newHadoopConf()
    Some(found.folder).filter(FolderOutput.supports(hadoop, _))
      .flatMap(folder => FolderOutput.of(hadoop, folder.toString).durableManifest.toScala)
      .filter(_.options.get(WriteRequest.STATEMENT) == record.identity)
  }

  /**
   * A new table replaces nothing. Its commit fails if the folder changes after this check. On an object store, the
   * folder has the committer's own files by then.
   */
  private def requireNewFolder(): Unit = for (found <- analysed if kind == CreateAs && write.nonEmpty) {
    val hadoop = spark.sessionState.newHadoopConf()
    val entries = try found.folder.getFileSystem(hadoop).listStatus(found.folder).toSeq catch { case _: FileNotFoundException => Nil }
    val names = entries.map(_.getPath.getName)
    for (name <- names.find(name => FolderOutput.supports(hadoop, found.folder) || !name.matches(OfCommitter))) {
      throw new EvenJoinException(
        ErrorCode.OUTPUT_EXISTS,
        s"The folder of the new table, ${found.folder}, already holds $name.",
        "Choose another LOCATION, or empty the folder yourself.")
    }
  }

  /** An interrupted append to an object store is run again, and must not read the rows that it has left there. */
  private def requireNoOwnRowsInInput(): Unit = for (found <- analysed if record.begun.isPresent && footprint.changesInputOf(footprint)) {
    if (!FolderOutput.supports(spark.sessionState.newHadoopConf(), found.folder)) {
      throw mayHoldRows("An earlier run began to commit this statement, which reads its own target")
    }
  }

  /** Hive, which made some of 0.2.0's new tables, creates a table before its rows. */
  private def requireNoRowsOfOldVersion(): Unit = for (found <- analysed; line <- record.oldLine.toScala) {
    val files = found.folder.getFileSystem(spark.sessionState.newHadoopConf())
    if ((kind == CreateAs && tableExists) || !line.canRunAgain(files, found.folder, footprint.changesInputOf(footprint))) {
      throw mayHoldRows("evenjoin 0.2.0 began this statement and left no record of how far it got")
    }
  }

  private def mayHoldRows(reason: String) = new EvenJoinException(
    ErrorCode.COMMIT_UNKNOWN,
    s"$reason, and ${statement.target} may hold some of its rows.",
    s"If it holds all, make the folder ${record.path}.done. Otherwise remove those that it holds, and delete ${record.path}.begun.")

  private def markDone(): Unit = if (!record.isDone) {
    analysed.flatMap(_.newTable).foreach(_.declare())
    val made = statement.table.filter(_ => kind.createsTable && statement.script.hasInMemoryCatalog)
    record.finish(made.map(NewTable.definition(spark, _)).toJava)
  }
}

private object StatementRun {
  private val Absent = "absent"
  private val Any = "any"
  private val OfCommitter = "_temporary.*|__magic.*|[._]evenjoin-.*"
}
