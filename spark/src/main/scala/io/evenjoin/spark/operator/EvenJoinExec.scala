package io.evenjoin.spark.operator

import java.util.concurrent.atomic.AtomicReference

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.report.{JoinProgress, JoinReport}
import io.evenjoin.core.result.{OutputBatches, ResultColumn}
import io.evenjoin.core.spec.{JoinType, Packing}
import io.evenjoin.spark.evidence.ShuffleSizes
import io.evenjoin.spark.execution.{ClusterSize, JoinRun}
import io.evenjoin.spark.execution.round.LazyTasks
import io.evenjoin.spark.execution.side.JoinInput
import io.evenjoin.spark.failure.RetryPolicy
import io.evenjoin.spark.input.{LowerJoin, MapOutputsExec, PlanInput, SharedSideExec}
import io.evenjoin.spark.metrics.JoinMetrics
import io.evenjoin.spark.plan.{JoinPolicy, JoinTypes, OnClause, StockJoin, TagSharedSides}
import io.evenjoin.spark.rerun.{FailedOperators, JoinOperator, SideReruns, SparksRun, StaleBroadcasts}
import io.evenjoin.spark.rows.{Expressions, Operands, OutputRows, OutputVectors}
import io.evenjoin.spark.shim.SessionScope
import io.evenjoin.storage.store.Concurrently
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Repartition}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{BinaryExecNode, PlanLater, RowToColumnarExec, SparkPlan}
import org.apache.spark.sql.execution.metric.SQLMetric
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * The physical join operator. It requires no distribution of its children and has no output
 * partitioning: it shuffles by itself, and a hot key's rows end up in many partitions.
 *
 * @param columnar whether it hands on batches or rows; see [[ColumnarOutput]]
 * @param narrowerJoins see [[io.evenjoin.core.spec.JoinSpec]]
 */
case class EvenJoinExec(
    joinType: JoinType,
    condition: Expression,
    left: SparkPlan,
    right: SparkPlan,
    columnar: Boolean = false,
    narrowerJoins: Int = 0)
    extends BinaryExecNode with JoinOperator with LowerJoin {

  override def output: Seq[Attribute] = JoinTypes.output(joinType, left.output, right.output)

  override def supportsColumnar: Boolean = columnar

  private lazy val counts = JoinMetrics.create(sparkContext)
  @volatile private var hotKeys = Map.empty[String, SQLMetric]

  /** The inputs of the latest run. */
  @transient @volatile private var inputs: Both[PlanInput] = _

  /** Inputs that have been opened for the next run. No later one may use them, since their files can change. */
  @transient private lazy val opened = new AtomicReference[Both[PlanInput]]

  override def metrics: Map[String, SQLMetric] = counts ++ hotKeys

  @transient private lazy val clause = new OnClause(condition, sides.map(side => Expressions.list(side.output)))
  @transient private lazy val errorCheck = new ErrorCheck(this, clause)

  @transient override private[spark] lazy val reruns = new SideReruns(this)

  private def leftRows = condition.collectFirst { case once: OncePerGroup => once.leftOf(this) }.getOrElse(left)

  def sides: Both[SparkPlan] = new Both(left, right)

  override def operands: Operands = errorCheck.operands

  def testsEveryPair: Boolean = clause.testsEveryPair

  /** Whether a run must try all pairs itself, to learn if the condition raises an error. */
  def countsPairErrors: Boolean = errorCheck.countsPairErrors

  /** Reads the inputs' footers ahead of the next run. That needs no executor. */
  def openInputs(): Both[PlanInput] = {
    val both = Option(opened.get).getOrElse(newInputs())
    openTogether(both)
    opened.set(both)
    both
  }

  private def openTogether(both: Both[PlanInput]): Unit = {
    val _ = Concurrently.map(Seq(both.left, both.right).asJava, (input: PlanInput) => input.open())
  }

  /** Makes the output that goes to Spark's operators. They have read none of it yet, so the run may start over. */
  def runForSpark[T](packing: Packing)(output: JoinRun => T): T =
    RetryPolicy.runUnread(() => output(newRun(packing, JoinProgress.NONE, repeatable = true)))

  /** @param repeatable see [[JoinRun]] */
  def newRun(packing: Packing, progress: JoinProgress, repeatable: Boolean): JoinRun = newRun(packing, progress, repeatable, None, 0)

  private[operator] def newRun(
      packing: Packing, progress: JoinProgress, repeatable: Boolean, inLeaves: Option[LeafJoin], earlierSeed: Long): JoinRun = {
    val ahead = Option(opened.getAndSet(null))
    reruns.check()
    inputs = inLeaves.map(_.inputs).orElse(ahead).getOrElse(newInputs())
    if (inputs.left.hasManyFiles && inputs.right.hasManyFiles) openTogether(inputs)
    val operands = inLeaves.fold(this.operands)(_.operands)
    val now = ClusterSize.now(sparkContext, inputs.left.sourceBytes + inputs.right.sourceBytes)
    val cluster = getTagValue(EvenJoinExec.Fingerprint).filter(_ => repeatable && !packing.aggregated)
      .fold(now)(join => now.orFirstSeen(sparkContext, ("run", join)))
    val joinInputs = inputs.map[JoinInput](input => input)
    val check: Runnable = () => {
      reruns.check()
      errorCheck.run()
    }
    new JoinRun(sparkContext, conf, cluster, operands, joinInputs, packing, narrowerJoins, repeatable, progress, check, earlierSeed)
  }

  /** Where one of its columns is in the sides' batches. */
  def locate(column: Attribute): ResultColumn = left.output.indexWhere(_.exprId == column.exprId) match {
    case -1 => new ResultColumn(Side.RIGHT, right.output.indexWhere(_.exprId == column.exprId))
    case index => new ResultColumn(Side.LEFT, index)
  }

  /**
   * Runs `run` once the condition's subqueries have finished, for a caller that bypasses `execute`.
   */
  def whenReady[T](run: => T): T = SessionScope.run(session)(executeQuery(run))

  /** Posts a run's metrics to Spark's SQL tab. */
  def postMetrics(report: JoinReport): Unit = {
    postPlan(report)
    postOutput(JoinMetrics.execution(sparkContext), report)
  }

  private def postPlan(report: JoinReport): Unit = neverFailing {
    hotKeys = JoinMetrics.ofKeys(sparkContext, conf, report)
    JoinMetrics.postPlan(sparkContext, counts, hotKeys, report)
    inputs.left.postMetrics(report.counts.left)
    inputs.right.postMetrics(report.counts.right)
  }

  private def postOutput(execution: String, report: JoinReport): Unit =
    neverFailing(JoinMetrics.postOutput(sparkContext, execution, counts, report))

  /** Posts metrics and only logs a failure, because the result may already be committed. */
  private def neverFailing(post: => Unit): Unit =
    try post
    catch {
      case NonFatal(failure) => logWarning("The SQL tab will lack this join's figures", failure)
    }

  override protected def doExecute(): RDD[InternalRow] =
    FailedOperators.addOnFailure(this)(tasks.value.fold(_.execute(), ours => EvenJoinExec.rows(ours.outputs, operands, output)))

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] = FailedOperators.addOnFailure(this) {
    val (layouts, columns) = (operands.layouts, Expressions.list(output))
    tasks.value.fold(
      sparks => SessionScope.run(session)(RowToColumnarExec(sparks).executeColumnar()),
      _.outputs.flatMap(OutputVectors.of(_, layouts, columns).asScala))
  }

  override def lazyTasks: Option[LazyTasks] = tasks.value.toOption

  /** Left: the plan of [[SparksRun]]. */
  @transient private lazy val tasks = new Memoized[Either[SparkPlan, LazyTasks]](
    try Right(SessionScope.run(session)(lazily()))
    catch {
      case NonFatal(failure) if StaleBroadcasts.caused(failure) && getTagValue(EvenJoinExec.Anew).nonEmpty =>
        Left(SparksRun.anew(session, readWhole(getTagValue(EvenJoinExec.Anew).get)))
      case NonFatal(failure) =>
        val join = getTagValue(EvenJoinExec.Logical).filter(SparksRun.mayReplace).getOrElse(throw failure)
        Left(SparksRun.orAnewAfter(failure, session, readWhole(join), join))
    })

  private def readWhole(join: LogicalPlan): LogicalPlan =
    if (getTagValue(EvenJoinExec.UnderOverwrite).isEmpty) join else Repartition(conf.numShufflePartitions, shuffle = true, join)

  private def lazily(): LazyTasks = {
    val execution = JoinMetrics.execution(sparkContext)
    // An error among the rows that Spark is reading would come too late for SparksRun.
    val triesCondition = errorCheck.countsPairErrors || (getTagValue(EvenJoinExec.Limited).nonEmpty && errorCheck.mayFailOnPairs)
    runForSpark(Packing.NONE)(_.lazily(triesCondition, postPlan, postOutput(execution, _)))
  }

  private def newInputs() = new Both(input(leftRows, Side.LEFT), input(right, Side.RIGHT))

  /**
   * Wraps a child. Its IsNotNull filters on keys can be skipped, unless a key can throw on the rows
   * that they remove.
   */
  private def input(child: SparkPlan, side: Side): PlanInput = {
    val layout = operands.layouts.on(side)
    val droppedIfNull =
      if (joinType.keepsUnmatched(side) || clause.keyCanFail(side)) Nil
      else layout.key.parts.asScala.filterNot(_.nullsEqual).map(_.column) ++ layout.key.required.asScala.map(_.toInt)
    new PlanInput(child, droppedIfNull.map(layout.columns.get).toSeq)
  }

  override protected def withNewChildrenInternal(newLeft: SparkPlan, newRight: SparkPlan): EvenJoinExec =
    copy(left = newLeft, right = newRight)

  override protected def stringArgs: Iterator[Any] =
    Iterator(joinType, condition) ++ getTagValue(EvenJoinExec.Reason).map("because " + _) ++ getTagValue(EvenJoinExec.EveryPair)
}

object EvenJoinExec {

  /**
   * Why the join is ours. It is a tag and not a field, since two operators that differ only in their reason have the
   * same result.
   */
  private val Reason = TreeNodeTag[String]("evenjoin.reason")

  private val EveryPair = TreeNodeTag[String]("evenjoin.everyPair")
  private val Logical = TreeNodeTag[Join]("evenjoin.logical")
  private val Limited = TreeNodeTag[Unit]("evenjoin.mayFailBeyondLimit")
  private val UnderOverwrite = TreeNodeTag[Unit]("evenjoin.underOverwrite")
  private val Fingerprint = TreeNodeTag[Int]("evenjoin.fingerprint")

  /** The query that plans a join anew which Spark could not run itself. */
  private[spark] val Anew = TreeNodeTag[LogicalPlan]("evenjoin.anew")

  /**
   * Plans a join that [[JoinPolicy]] has taken.
   *
   * @param prepared may put operators on top of the plan of a side
   */
  def of(join: Join, reason: String, prepared: (LogicalPlan, SparkPlan) => SparkPlan = (_, plan) => plan): EvenJoinExec = {
    def planned(side: LogicalPlan, sharedBy: Seq[Expression]) = prepared(side, ShuffleSizes.stageOf(side) match {
      case Some(stage) => if (sharedBy.isEmpty) MapOutputsExec(stage) else SharedSideExec(Nil, stage)
      case None => if (sharedBy.isEmpty) PlanLater(side) else SharedSideExec(sharedBy, PlanLater(side))
    })
    val shared = TagSharedSides.keysOf(join)
    if (TagSharedSides.hasSharedSide(join)) JoinPolicy.keep(join, reason)
    val operator = over(join, join.condition.get, planned(join.left, shared.left), planned(join.right, shared.right))
    operator.setLogicalLink(join)
    operator.setTagValue(Reason, reason)
    JoinPolicy.everyPairNotice(join).foreach(operator.setTagValue(EveryPair, _))
    operator
  }

  /** The operator for a join whose sides are planned. Each evaluation of that join is planned for the same cluster. */
  private[operator] def over(join: Join, condition: Expression, left: SparkPlan, right: SparkPlan): EvenJoinExec = {
    val operator = EvenJoinExec(JoinTypes.of(join.joinType).get, condition, left, right)
    operator.setTagValue(Fingerprint, JoinPolicy.fingerprint(join))
    operator
  }

  /** Has [[SparksRun]] end in a shuffle, so that it too has read all its inputs before the old files are deleted. */
  def noteOverwriteAbove(node: SparkPlan): Unit = if (node.isInstanceOf[EvenJoinExec]) node.setTagValue(UnderOverwrite, ())

  /** The same for a join whose rows go to Spark's operators, and which Spark could run itself. */
  def forSpark(join: Join, reason: String): SparkPlan = {
    val operator = of(join, reason)
    operator.setTagValue(Logical, join)
    if (!StockJoin.mayFailBeyondLimit(join)) ColumnarOutput.allowFor(operator)
    else {
      // Filling a batch with Spark's rows would read beyond the limit.
      operator.setTagValue(Limited, ())
      operator
    }
  }

  private[operator] def rows(tasks: RDD[OutputBatches], operands: Operands, output: Seq[Attribute]): RDD[InternalRow] = {
    val (layouts, columns) = (operands.layouts, Expressions.list(output))
    tasks.flatMap(OutputRows.of(_, layouts, columns).asScala)
  }
}
