package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.script.Statement._
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.spark.sql.{FolderTarget, JoinStatement}
import io.evenjoin.storage.commit.Manifest
import io.evenjoin.storage.table.TableFiles
import java.io.FileNotFoundException
import org.apache.commons.codec.digest.DigestUtils
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.execution.CommandExecutionMode
import scala.collection.concurrent.TrieMap
import scala.jdk.OptionConverters._

/**
 * Runs a statement so that its change is made once, however often the batch is run with the same checkpoint. The hard
 * case is a statement that has begun and is not done:
 *
 * {{{
 *   an overwrite                               is run again
 *   our append, or overwrite of partitions     is marked as done inside its commit, so before that it can be completed or run again
 *   our CREATE TABLE AS, or a CREATE TABLE     is done if its table has appeared, and is otherwise run again
 *   any other, such as an append of Spark's    is run again if its target has the same files as before, and otherwise fails
 * }}}
 */
final class StatementRun private[script] (statement: Statement) {
  import StatementRun._
  import statement.{footprint, key, kind}

  private val checkpoint = statement.script.checkpoint
  private val spark: ClassicSession = Script.explainingMistakes(statement.script.newSession(statement.preamble))
  private val parsed = spark.withActive(spark.sessionState.sqlParser.parsePlan(statement.text))
  private lazy val execution = spark.sessionState.executePlan(parsed, CommandExecutionMode.SKIP)
  private lazy val newTable = NewTable.of(spark, execution.analyzed).filter(_ => kind == CreateAs)

  /** The join that the caller must run between [[begin]] and [[finish]], or why it must call [[runInSpark]]. */
  val join: Either[String, JoinStatement] = Script.explainingMistakes(spark.withActive {
    if (kind.hasQuery) execution.assertAnalyzed()
    statement.script.ownSetting(spark).map(setting => s"it has its own $setting").toLeft(()).flatMap { _ =>
      if (!kind.hasQuery) Left("it only changes the catalog")
      else if (statement.table.isEmpty) JoinStatement.toDirectory(spark, parsed)
      else if (kind == Insert) JoinStatement.of(execution, Some(FolderTarget.Once(() => checkpoint.identity(key), () => markDone())))
      else if (!foundNothing && state != Absent) Left("its table or its folder exists")
      else newTable.toRight("it is not plain Parquet").flatMap(_.write).flatMap(JoinStatement.of(_, None))
    }
  })

  /**
   * Records that the statement has begun. Returns false if an earlier run had got so far that there is nothing left to
   * join, and the statement is now done.
   */
  def begin(): Boolean = spark.withActive {
    requireLocked()
    val resumes = checkpoint.begun(key).isPresent
    if (!resumes) checkpoint.begin(key, state, statement.context)
    val isMade = resumes && hasHappened
    if (resumes && !isMade && !mayRunAgain) throw unknownOutcome
    val completed = if (isMade) None else join.toOption.flatMap(_.target.finishInterrupted())
    completed.foreach(earlier => finish(earlier.manifest))
    if (isMade) declareAndMarkDone()
    // Read the checkpoint again: finishInterrupted may have waited for the commit of a batch that had lost the lock.
    !statement.isDone
  }

  /** Throws if the batch has lost its checkpoint's lock. Call it before the join's commit changes anything. */
  def requireLocked(): Unit = checkpoint.requireLocked()

  /** Call it once the join is committed. */
  def finish(result: Manifest): Unit = spark.withActive {
    join.foreach(_.target.afterCommit(spark, result))
    declareAndMarkDone()
  }

  /**
   * Has Spark run the statement. Returns false if an earlier run had done it. Spark's writes to one folder all stage
   * their files in its `_temporary`, and commit whatever they find there. So they take turns, and first remove what a
   * dead one has left.
   */
  def runInSpark(): Boolean = folderLocks.getOrElseUpdate(statement.folder, new Object).synchronized {
    begin() && {
      statement.folder.filter(_ => kind.hasQuery).foreach(folder => filesOf(folder).delete(new Path(folder, "_temporary"), true))
      Script.explainingMistakes(spark.sql(statement.text))
      markDone()
      true
    }
  }

  private def tableExists = statement.table.exists(spark.sessionState.catalog.tableExists)

  private def foundNothing = checkpoint.begun(key).toScala.contains(Absent)

  private def mayRunAgain: Boolean =
    !kind.hasQuery || (kind == CreateAs && (join.isRight || state == Absent)) || checkpoint.begun(key).get == state

  /**
   * Whether the catalog shows that an earlier run did the work. It cannot show that for a CREATE TABLE AS that is not
   * our write, since Hive's creates the table before its rows.
   */
  private def hasHappened: Boolean =
    if (kind == Drop) !tableExists
    else (kind == Create || (kind == CreateAs && join.isRight)) && foundNothing && tableExists

  /**
   * The state of the target, which a rerun compares with the one in the checkpoint: "absent", a hash of its files'
   * names, or "any" if a rerun is safe whatever it holds.
   */
  private def state: String = {
    val isRepeatable = !kind.hasQuery || (kind == Insert && !footprint.appends && !footprint.changesInputOf(footprint))
    if (kind == Create && !tableExists) Absent
    else if (isRepeatable || (kind == Insert && join.exists(_.isMarkedInCommit))) "any"
    else {
      val found = statement.folder.toSeq.flatMap(visibleFiles).sorted ++ Seq("table").filter(_ => kind == CreateAs && tableExists)
      if (found.isEmpty) Absent else DigestUtils.sha256Hex(found.mkString("\n"))
    }
  }

  private def visibleFiles(folder: Path): Seq[String] = {
    val entries = try filesOf(folder).listStatus(folder).toSeq catch { case _: FileNotFoundException => Nil }
    entries.filter(entry => TableFiles.isVisible(entry.getPath.getName))
      .flatMap(entry => if (entry.isDirectory) visibleFiles(entry.getPath) else Seq(entry.getPath.toUri.getPath))
  }

  private def filesOf(folder: Path) = folder.getFileSystem(spark.sessionState.newHadoopConf())

  private def declareAndMarkDone(): Unit = {
    if (kind == CreateAs) newTable.foreach(_.declare())
    markDone()
  }

  private def markDone(): Unit = {
    val made = statement.table.filter(_ => kind.createsTable && statement.script.hasInMemoryCatalog)
    checkpoint.finish(key, made.map(NewTable.definition(spark, _)).toJava)
  }

  private def unknownOutcome = new EvenJoinException(
    ErrorCode.COMMIT_UNKNOWN,
    s"An earlier run began this statement, and ${statement.target} has changed since. It may hold some or all of the statement's rows.",
    s"If it holds all, make the folder ${checkpoint.pathOf(key)}.done. " +
      s"Otherwise remove those that it holds, and delete ${checkpoint.pathOf(key)}.begun.")
}

private object StatementRun {
  private val Absent = "absent"

  private val folderLocks = TrieMap.empty[Option[Path], Object]
}
