package io.evenjoin.spark.delta

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.Merges
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.sql.{WriteFallbackReasons, WriteSource}
import io.evenjoin.spark.tableformat.StockPlan
import io.evenjoin.storage.tableformat.{ForcedWrites, UnforcedFiles}
import java.util.Optional
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{CreateTableAsSelect, LogicalPlan, ReplaceTableAsSelect, ReturnAnswer, V2WriteCommand}
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.delta.{DeltaLog, OptimisticTransaction, TransactionExecutionObserver}
import org.apache.spark.sql.delta.catalog.DeltaTableV2
import org.apache.spark.sql.delta.commands.{CreateDeltaTableCommand, MergeIntoCommand}
import org.apache.spark.sql.delta.sources.DeltaDataSource
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy, UnaryExecNode}
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, V2CommandExec}
import scala.jdk.CollectionConverters._

/**
 * Plans the commands that write a join to a Delta table. Each stays Delta's own, with its schema checks, its choice of
 * the files to remove, its conflict rules and its commit. Only the step that writes the data files is ours.
 *
 * {{{
 *   EvenJoinDeltaExec                          makes the transactions of this thread ours
 *     Delta's command: INSERT, MERGE, save(), CREATE or REPLACE TABLE AS
 *        |-- starts a transaction              a JoinTransaction
 *        |-- transaction.writeFiles(query)     our write, as a query of its own; or else Delta's writer
 *        `-- transaction.commit(actions)       forces each file before it renames it; then the log is forced to disk
 * }}}
 */
final class DeltaStrategy(spark: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(query) =>
      if (Substitution.isMerging) Merges.noteJoinsIn(query)
      Nil
    case _: MergeIntoCommand if !isSwitchedOff && DeltaPolicy.unsupportedVersion.isEmpty =>
      Seq(EvenJoinDeltaExec(StockPlan.of(spark, plan), isMerge = true))
    case _ => plannedWrite(plan)
  }

  private def plannedWrite(plan: LogicalPlan): Seq[SparkPlan] =
    if (fillsStagedTable(plan)) Seq(StockPlan.of(spark, plan))
    else if (!queryOf(plan).exists(_.containsPattern(JOIN)) || isSwitchedOff) Nil
    else DeltaPolicy.unsupportedVersion.orElse(knownReason(plan)) match {
      case Some(reason) =>
        WriteFallbackReasons.noteOwnWriter(plan, reason)
        Nil
      case None => Seq(EvenJoinDeltaExec(StockPlan.of(spark, plan)))
    }

  private def isSwitchedOff: Boolean = Setting.MODE.choice(spark.sessionState.conf, "auto", "always", "never") == "never"

  /**
   * Within CREATE or REPLACE TABLE AS, this write only hands the query to Delta, so it must not count as a fallback.
   * Delta keeps the table's class private.
   */
  private def fillsStagedTable(plan: LogicalPlan): Boolean =
    Some(plan).collect { case write: V2WriteCommand if write.query.containsPattern(JOIN) => write.table }.exists {
      case relation: DataSourceV2Relation => relation.table.getClass.getName.endsWith("StagedDeltaTableV2")
      case _ => false
    }

  private def queryOf(plan: LogicalPlan): Option[LogicalPlan] = plan match {
    case write: V2WriteCommand if tableOf(write).nonEmpty => Some(write.query)
    case write: SaveIntoDataSourceCommand if write.dataSource.isInstanceOf[DeltaDataSource] => Some(write.query)
    case create: CreateTableAsSelect if isDelta(create.tableSpec.provider) => Some(create.query)
    case replace: ReplaceTableAsSelect if isDelta(replace.tableSpec.provider) => Some(replace.query)
    case create: CreateDeltaTableCommand => create.query
    case _ => None
  }

  /**
   * Why the write falls back, if that is known while planning. Only an insert has its table and an optimized query by
   * now; the other commands decide when they run.
   */
  private def knownReason(plan: LogicalPlan): Option[Fallback] = plan match {
    case write: V2WriteCommand =>
      val snapshot = tableOf(write).get.initialSnapshot
      WriteSource.of(write.query.output, write.query).left.toOption
        .orElse(DeltaPolicy.fileOptions(spark, snapshot.deltaLog, snapshot.protocol, snapshot.metadata, options = None).left.toOption)
    case _ => None
  }

  private def tableOf(write: V2WriteCommand): Option[DeltaTableV2] =
    Some(write.table).collect { case relation: DataSourceV2Relation => relation.table }.collect { case table: DeltaTableV2 => table }

  private def isDelta(provider: Option[String]): Boolean =
    provider.getOrElse(spark.sessionState.conf.defaultDataSourceName).equalsIgnoreCase("delta")
}

/** Runs one of Delta's commands, so that each transaction that it starts is a [[JoinTransaction]]. */
final case class EvenJoinDeltaExec(child: SparkPlan, isMerge: Boolean = false) extends V2CommandExec with UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def simpleString(maxFields: Int): String =
    s"$nodeName: the write and its joins are planned when the command runs, as a query of their own"

  override protected def run(): Seq[InternalRow] = {
    val substitution = new Substitution(isMerge)
    val rows =
      try TransactionExecutionObserver.withObserver(substitution)(child.executeCollect().toSeq)
      finally substitution.forced.foreach(_.close())
    substitution.logs.foreach(log => Substitution.filesOf(log).forceCommitted(s"the Delta table ${log.dataPath}"))
    rows
  }

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinDeltaExec = copy(child = newChild)
}

/** Delta asks the thread's observer to start each transaction, and lets it return another. */
private final class Substitution(private val isMerge: Boolean) extends TransactionExecutionObserver {
  @volatile var logs: Set[DeltaLog] = Set.empty

  /** Open from the first commit to a local disk on, since checksums and checkpoints follow it. */
  @volatile var forced: List[ForcedWrites] = Nil

  override def startingTransaction(start: => OptimisticTransaction): OptimisticTransaction = {
    val transaction = new JoinTransaction(start, isMerge)
    logs += transaction.deltaLog
    transaction
  }

  /** The observer of what follows a commit, such as a compaction, whose files must reach the disk too. */
  override def createChild(): TransactionExecutionObserver = this

  override def preparingCommit[T](prepare: => T): T = prepare

  override def beginDoCommit(): Unit = for (files <- logs.map(Substitution.filesOf).find(_.areLocal)) {
    val conf = SparkSession.active.sessionState.conf
    val settings = new ForcedWrites.Settings(
      conf,
      key => Optional.ofNullable(conf.getConfString(key, null)),
      (key, value) => if (value.isPresent) conf.setConfString(key, value.get) else conf.unsetConf(key))
    forced ::= ForcedWrites.in(settings, files.hadoop)
  }

  override def beginBackfill(): Unit = ()

  override def beginPostCommit(): Unit = ()

  override def transactionCommitted(): Unit = ()

  override def transactionAborted(): Unit = ()
}

private object Substitution {

  /** Whether this thread runs a `MERGE`, which plans several queries. */
  def isMerging: Boolean = Some(TransactionExecutionObserver.getObserver).collect { case ours: Substitution => ours.isMerge }.contains(true)

  def filesOf(log: DeltaLog): UnforcedFiles = new UnforcedFiles(Seq(log.logPath).asJava, log.newDeltaHadoopConf())
}
