package io.evenjoin.spark.retry

import io.evenjoin.spark.retry.TableCommand.Append
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.sql.WritePolicy
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.spark.write.FixedTime
import io.evenjoin.storage.commit.{RunCommand, RunRecord}
import java.util.WeakHashMap
import java.util.concurrent.ConcurrentHashMap
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{Command, LogicalPlan, ReturnAnswer}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.v2.LeafV2CommandExec
import scala.collection.concurrent.TrieMap

/** Puts [[RecordedCommandExec]] in the place of a command that is about to run under a run id, and that our commit does not record. */
object RecordCommands extends SparkStrategy {

  /** The steps of a command are not recorded by themselves. */
  private[retry] val isWithin: ThreadLocal[Boolean] = ThreadLocal.withInitial[Boolean](() => false)

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(optimized: Command) if !isWithin.get => SparkSession.getActiveSession.flatMap(planned(_, optimized)).toList
    case _ => Nil
  }

  private def planned(spark: SparkSession, optimized: LogicalPlan): Option[SparkPlan] = {
    val runId = Setting.RUN_ID.text(spark.sessionState.conf)
    val recorded = SessionCommands.of(spark).folders
    // A batch has its own record of each line.
    val matters = (runId.nonEmpty || recorded.nonEmpty) && spark.conf.getOption(FixedTime.Key).isEmpty
    // EXPLAIN plans a command too, but is then the running statement.
    RunningStatement.analyzed(spark).filter(_ => matters).flatMap(analysed => TableCommand.of(spark, analysed).map(analysed -> _)).flatMap {
      case (_, append) if append.kind == Append =>
        // Delta adds such rows only once.
        val isIdempotent = append.details.mkString.matches("(?is).*txnAppId.*") || spark.conf.getOption("spark.databricks.delta.write.txnAppId").nonEmpty
        for (target <- append.target.toOption if runId.isEmpty && !isIdempotent; record <- recorded.get(SessionCommands.keyOf(target))) {
          RunCommand.noteUnrecordedAppend(record)
        }
        None
      case (analysed, command) => Some(RecordedCommandExec(analysed, command, runId)).filter(_ => runId.nonEmpty && !WritePolicy.hasOurCommit(optimized))
    }
  }
}

/** Runs a command as a statement of its own, unless an earlier try of the run has. */
private final case class RecordedCommandExec(@transient plan: LogicalPlan, @transient command: TableCommand, runId: String) extends LeafV2CommandExec {
  override val output: Seq[Attribute] = plan.output

  override def innerChildren: Seq[QueryPlan[_]] = Seq(plan)

  override def simpleString(maxFields: Int): String = nodeName

  override protected def run(): Seq[InternalRow] = {
    RecordCommands.isWithin.set(true)
    try new RecordedCommand(session, runId, plan, command).run()
    finally RecordCommands.isWithin.remove()
  }
}

/** What one try, which is a session, has done with recorded commands. Names are given by [[TableName.place]]. */
private final class SessionCommands {
  val passed: java.util.Set[String] = ConcurrentHashMap.newKeySet[String]()

  /** The tables that it has created itself. */
  val created: java.util.Set[Path] = ConcurrentHashMap.newKeySet[Path]()

  /** The tables that still have what the earlier try has added to their definition, since it has left out a drop. */
  val spared: java.util.Set[Path] = ConcurrentHashMap.newKeySet[Path]()

  /** The tables whose drop it has left out, until the statement that created the table again is reached. */
  val kept: java.util.Set[Path] = ConcurrentHashMap.newKeySet[Path]()

  /** The latest record of each folder that a command has changed. */
  val folders: TrieMap[String, RunRecord] = TrieMap.empty
}

private object SessionCommands {
  private val All = new WeakHashMap[SparkSession, SessionCommands]

  def of(spark: SparkSession): SessionCommands = All.synchronized(All.computeIfAbsent(spark, _ => new SessionCommands))

  def keyOf(target: CommandTarget): String = target.location.toUri.getPath
}
