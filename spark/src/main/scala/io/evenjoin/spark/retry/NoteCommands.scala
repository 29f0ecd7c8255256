package io.evenjoin.spark.retry

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.sql.{FolderTarget, ReplaceTableStrategy, SessionInputs, WritePolicy}
import io.evenjoin.spark.statement.{RunningStatement, RunStatement, StatementIdentity}
import io.evenjoin.storage.commit.{FolderLoads, RerunPolicy, RunCommand, RunCreation, RunRecord}
import java.util.Collections
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.{ResolvedNamespace, ResolvedTable}
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{Command, DropNamespace, LogicalPlan, RenameTable, ReturnAnswer, Union}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.connector.catalog.SupportsNamespaces
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy, UnaryExecNode}
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec
import scala.jdk.CollectionConverters._
import scala.util.Try

/** Makes a [[RunCommand]] of each statement under a run id that changes rows without our commit. */
object NoteCommands extends SparkStrategy {

  /** The execution that has planned the command. Adaptive execution plans it again. */
  private val PlannedBy = TreeNodeTag[Long]("evenjoin.notedBy")

  /** The steps of a command are not noted by themselves. */
  private[retry] val isWithin: ThreadLocal[Boolean] = ThreadLocal.withInitial[Boolean](() => false)

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(optimized) if commandsIn(optimized).nonEmpty && !isWithin.get =>
      SparkSession.getActiveSession.flatMap(spark => unlessUnknown(planned(spark, optimized))).flatten.toList
    case rename: RenameTable =>
      unlessUnknown(noteRename(SparkSession.active, rename)): Unit
      Nil
    case drop: DropNamespace =>
      unlessUnknown(removeRecordsOfDroppedTables(drop.namespace)): Unit
      Nil
    case _ => Nil
  }

  /** A statement that has read a Delta or Iceberg table by its old name finds other rows there in a retry. */
  private def noteRename(spark: SparkSession, rename: RenameTable): Unit = for {
    runId <- Some(Setting.RUN_ID.text(spark.sessionState.conf)) if runId.nonEmpty && RunningStatement.analyzed(spark).exists(_.isInstanceOf[RenameTable])
    target <- Some(rename.child).collect { case renamed: ResolvedTable => CommandTarget.of(renamed.table) }.flatten
  } {
    val root = target.root.getFileSystem(target.hadoop).makeQualified(target.root)
    val record = new RunRecord(target.hadoop, root, runId)
    record.noteDeletionOf(RunStatement.attemptOf(spark, runId, root, record), _ => false)
  }

  /** Iceberg's Hadoop catalog drops only a namespace whose folder is empty. */
  private def removeRecordsOfDroppedTables(namespace: LogicalPlan): Unit = for {
    name <- Some(namespace).collect { case name: ResolvedNamespace if CommandTarget.isIcebergs(name.catalog) => name }
    catalog <- Some(name.catalog).collect { case catalog: SupportsNamespaces if catalog.namespaceExists(name.namespace.toArray) => catalog }
    folder <- Option(catalog.loadNamespaceMetadata(name.namespace.toArray).get(SupportsNamespaces.PROP_LOCATION)).map(new Path(_))
  } {
    val files = folder.getFileSystem(SparkSession.active.sessionState.newHadoopConf())
    val left = if (files.exists(folder)) files.listStatus(folder).map(_.getPath).toSeq else Nil
    if (left.forall(path => RunRecord.isFolderOfRuns(path.getName))) left.foreach(files.delete(_, true))
  }

  /** Since Spark 4, the inserts of one statement run as one plan. */
  private def commandsIn(plan: LogicalPlan): Seq[LogicalPlan] = plan match {
    case _: Command => Seq(plan)
    case several: Union if several.children.forall(_.isInstanceOf[Command]) => several.children
    case _ => Nil
  }

  private def planned(spark: SparkSession, optimized: LogicalPlan): Option[SparkPlan] = {
    val runId = Setting.RUN_ID.text(spark.sessionState.conf)
    for {
      execution <- RunningStatement.id(spark) if runId.nonEmpty || RunStatement.lineageOf(spark).nonEmpty
      // EXPLAIN plans a command too, but is then the running statement.
      analysed <- RunningStatement.analyzed(spark) if !analysed.getTagValue(PlannedBy).contains(execution)
      noted = commandsIn(analysed).zip(commandsIn(optimized)).flatMap { case (written, asPlanned) =>
        def hasOurCommit = WritePolicy.hasOurCommit(asPlanned) || ReplaceTableStrategy.commandFor(asPlanned).nonEmpty
        TableCommand.of(written).flatMap { command =>
          if (runId.isEmpty) withoutId(spark, command, hasOurCommit) else if (hasOurCommit) None else Some(check(spark, runId, command))
        }
      }
      if noted.nonEmpty
    } yield {
      analysed.setTagValue(PlannedBy, execution)
      NotedCommandExec(noted, planLater(optimized))
    }
  }

  /** It is done while planning, since other strategies then record that the command's rows are deleted. */
  private def check(spark: SparkSession, runId: String, command: TableCommand): NotedCommand = {
    val noted = new NotedCommand(spark, runId, command, hasId = true)
    for (target <- command.target()) {
      if (FolderTarget.choiceOnRerun != RerunPolicy.Choice.KEEP) {
        noted.on(target).requireNoLoss(target.loads(command.partitions))
        if (command.creation.exists(_.ifMissing) && !target.isMissing) noted.creationOf(target).passOver()
      }
      noteUnrecorded(target, RunStatement.idsOf(spark, target.root).filter(_._1 != runId))
    }
    noted
  }

  /** A run cannot append to a table format under its id. So a command without one belongs to the session's run on that table, if it has just one. */
  private def withoutId(spark: SparkSession, command: TableCommand, hasOurCommit: => Boolean): Option[NotedCommand] = command.target().flatMap { target =>
    RunStatement.idsOf(spark, target.root) match {
      case Seq((runId, root)) if root.depth == target.root.depth && !hasOurCommit => Some(new NotedCommand(spark, runId, command, hasId = false))
      case runs =>
        noteUnrecorded(target, runs)
        None
    }
  }

  private def noteUnrecorded(target: CommandTarget, runs: Seq[(String, Path)]): Unit =
    for ((runId, root) <- runs) new RunRecord(target.hadoop, root, runId).noteUnrecordedWrite()

  /** Hadoop may have no way to a table of Iceberg's, and a format may have another version. The command then runs as it would without us. */
  private[retry] def unlessUnknown[T](step: => T): Option[T] =
    try Some(step)
    catch {
      case refusal: EvenJoinException if refusal.code == ErrorCode.AMBIGUOUS_RERUN => throw refusal
      case interruption: InterruptedException => throw interruption
      case failure @ (_: Exception | _: LinkageError) =>
        logWarning(s"evenjoin cannot keep this statement in the record of its run, so a retry runs it again unchecked: $failure")
        None
    }
}

private final class NotedCommand(spark: SparkSession, runId: String, command: TableCommand, hasId: Boolean) {
  import NoteCommands.unlessUnknown

  private lazy val statement = command.query.filter(_ => hasId).flatMap { query =>
    Try(StatementIdentity.of(query, query.output.map(_.name), command.partitions).toOption).toOption.flatten
  }.getOrElse("")

  def on(target: CommandTarget): RunCommand = {
    val root = target.root.getFileSystem(target.hadoop).makeQualified(target.root)
    val record = new RunRecord(target.hadoop, root, runId)
    val sources = command.query.toList.flatMap(SessionInputs.sourcesOf(_).folders).map(_.toString)
    new RunCommand(record, RunStatement.attemptOf(spark, runId, root, record), command.removal, sources.asJava, statement)
  }

  def creationOf(target: CommandTarget): RunCreation = Some(on(target)).map(noted => new RunCreation(noted.record, noted.attempt)).get

  def around[T](run: => T): T = {
    val id = RunCommand.newId()
    val running = unlessUnknown((if (command.query.nonEmpty || !hasId) command.target() else None).map(on(_).record.noteRunningWrite(id))).flatten
    try runAndNote(id, run)
    finally unlessUnknown(running.foreach(_.close())): Unit
  }

  private def runAndNote[T](id: String, run: => T): T = {
    val start = unlessUnknown {
      val target = command.target()
      target -> target.fold(RunCommand.Before.MISSING)(found => on(found).before(found.loads(command.partitions)))
    }
    val creating = unlessUnknown {
      for (kind <- command.creation if hasId; target <- command.target() if target.isMissing; creation = creationOf(target))
        yield creation -> creation.begin(kind.definesFirst)
    }.flatten
    val result = run
    for ((creation, earlierJobs) <- creating) unlessUnknown(creation.end(earlierJobs))
    for ((old, before) <- start) unlessUnknown {
      // A table format may leave the files of a dropped table.
      val now = command.target().filter(found => found.history.nonEmpty || old.forall(_.history.isEmpty))
      for (target <- now.orElse(old)) {
        val loads = if (now.isEmpty) new FolderLoads(target.hadoop, target.root, Collections.emptyList[String]) else target.loads(command.partitions)
        val had = if (old.exists(_.root == target.root)) before else RunCommand.Before.MISSING
        if (hasId) on(target).note(id, had, loads) else on(target).noteWithoutId(id, had, loads)
      }
    }
    result
  }
}

/** Runs a statement, and then notes its commands in the record of its run. */
private final case class NotedCommandExec(@transient commands: Seq[NotedCommand], child: SparkPlan) extends V2CommandExec with UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def simpleString(maxFields: Int): String = nodeName

  override protected def run(): Seq[InternalRow] = {
    NoteCommands.isWithin.set(true)
    try commands.foldLeft(() => child.executeCollect().toSeq)((run, command) => () => command.around(run()))()
    finally NoteCommands.isWithin.remove()
  }

  override protected def withNewChildInternal(newChild: SparkPlan): NotedCommandExec = copy(child = newChild)
}
