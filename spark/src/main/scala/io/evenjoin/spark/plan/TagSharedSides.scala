package io.evenjoin.spark.plan

import io.evenjoin.core.batch.Both
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.{CachedPlans, SinceSpark40}
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression}
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, AggregateFunction, Count, Max, Min, Sum}
import org.apache.spark.sql.catalyst.optimizer.BuildRight
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.{LEFT_SEMI_OR_ANTI_JOIN, SCALAR_SUBQUERY}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation, FileTable}
import org.apache.spark.sql.types.{DoubleType, FloatType}
import scala.collection.compat._

/**
 * Finds the sides that a query uses twice, and that may come out differently each time: with generated ids, a sample or
 * a limit, say. Spark computes such a side once, since it reuses the side's shuffle, and users count on that. So ours
 * reads it from that same shuffle; see [[SharedSideExec]]. A strategy sees only its own join, hence the tag.
 */
object TagSharedSides extends Rule[LogicalPlan] {
  private val Shared = TreeNodeTag[Unit]("evenjoin.shared")
  private val DifferingCache = TreeNodeTag[Unit]("evenjoin.differingCache")
  private val SharesNothing = TreeNodeTag[Boolean]("evenjoin.sharesNothing")
  private val Uses = TreeNodeTag[Int]("evenjoin.uses")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (LateJoins.mayJoin(plan)) {
      val all = plan.collectWithSubqueries { case node => node }
      def isUsedTwice(side: LogicalPlan) = all.iterator.filter(isSame(_, side)).drop(1).nonEmpty
      val joins = all.filter(mayBecomeOurs)
      for (join <- joins; side <- join.children if mayDiffer(side) && isUsedTwice(side))
        top(side).foreach(_.setTagValue(Shared, ()))
      if (joins.nonEmpty) all.foreach {
        case cached: InMemoryRelation if mayDiffer(cached) => watch(cached)
        case _ =>
      }
      lazy val uses = differingParts(plan)
      for (join <- plan.collectWithSubqueries { case join: Join if JoinPolicy.mayTake(join) && mayDiffer(join) => join })
        join.setTagValue(
          SharesNothing,
          !join.getTagValue(SharesNothing).contains(false) && differingParts(join).forall { case (part, own) => uses(part).size == own.size })
    }
    plan
  }

  /**
   * Looks again just before the first planning. Spark has made joins of subqueries since. And it had finished optimizing
   * a scalar subquery by our first look, so that a side had another form there than in the main query.
   */
  def beforePlanning(query: LogicalPlan): Unit =
    if (LateJoins.mayJoin(query) && !query.exists(_.isInstanceOf[LogicalQueryStage])) {
      if (query.containsAnyPattern(LEFT_SEMI_OR_ANTI_JOIN, SCALAR_SUBQUERY)) UnlessOff(this)(query): Unit
      UnlessOff(CountUses)(query): Unit
      UnlessOff(TagOrderedFetches)(query): Unit
      UnlessOff(TagPickedRows)(query): Unit
    }

  /** The count is on the operators themselves, since several rules make a join anew. A subquery is also planned by itself. */
  private object CountUses extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = {
      for (uses <- differingParts(plan).values; node <- uses if node.getTagValue(Uses).forall(_ < uses.size)) node.setTagValue(Uses, uses.size)
      plan
    }
  }

  /** A join without keys may yet prove to be an as-of join. */
  private[plan] def mayBecomeOurs(node: LogicalPlan): Boolean = node match {
    case join: Join => JoinPolicy.mayTake(join) || JoinEligibility.clauseOf(join).exists(clause => !clause.hasKeys && clause.hasBand)
    case _ => node.isInstanceOf[AsOfJoin]
  }

  /** The tag is on the plan that fills the cache, since Spark copies a cached relation without its tags. */
  def mustBeWatched(cached: InMemoryRelation): Boolean = cached.cachedPlan.getTagValue(DifferingCache).nonEmpty

  def watch(cached: InMemoryRelation): Unit = cached.cachedPlan.setTagValue(DifferingCache, ())

  /** Whether something under the join may differ when it is computed again, and may have a use outside the join too. */
  def mayShareRows(join: Join): Boolean = mayDiffer(ScannedFiles.withoutStages(join)) && !join.getTagValue(SharesNothing).contains(true)

  private[spark] def isKnownToShareRows(join: LogicalPlan): Boolean = join.getTagValue(SharesNothing).contains(false) ||
    differingParts(ScannedFiles.withoutStages(join)).values.exists(own => own.flatMap(_.getTagValue(Uses)).exists(_ > own.size))

  /** Whether a shuffle of this plan's rows may have several readers, and may come out differently. */
  private[spark] def mayDifferBetweenUses(plan: LogicalPlan): Boolean =
    plan.exists(isUsedAgain) && !plan.exists(drawsForOneUse)

  private[spark] def isUsedAgain(node: LogicalPlan): Boolean = node.getTagValue(Uses).exists(_ > 1)

  private[spark] def isUsedOnce(node: LogicalPlan): Boolean = node.getTagValue(Uses).contains(1)

  /** Whether the operator draws values, and the query has it only once. No shuffle over it can then have a second reader. */
  private def drawsForOneUse(node: LogicalPlan): Boolean = isUsedOnce(node) && (node match {
    case _: Project | _: Filter => node.expressions.exists(!_.deterministic)
    case _ => node.isInstanceOf[Sample]
  })

  /** The plan's operators that may come out differently, by their hash. */
  private def differingParts(plan: LogicalPlan): Map[Int, Seq[LogicalPlan]] =
    plan.collectWithSubqueries { case node if differsItself(node) => node }.groupBy(node => comparable(reusable(node)).semanticHash())

  /** Two aggregates share the shuffle of their partial results, whatever each computes from their functions. */
  private def reusable(node: LogicalPlan): LogicalPlan = node match {
    case aggregate: Aggregate =>
      val functions = aggregate.aggregateExpressions.flatMap(_.collect { case function: AggregateExpression => function })
      aggregate.copy(aggregateExpressions = functions.distinctBy(_.canonicalized).map(Alias(_, "function")()))
    case _ => node
  }

  /** For each shared side the keys by which Spark would shuffle it, and none for any other side. */
  def keysOf(join: Join): Both[Seq[Expression]] = join match {
    case ExtractEquiJoinKeys(_, leftKeys, rightKeys, _, _, left, right, _) =>
      // A batch plans a join that was rewritten from a subquery without the tags.
      val withItself = isWithItself(join)
      def isSharedSide(side: LogicalPlan) = withItself || isTagged(side)
      new Both(leftKeys.filter(_ => isSharedSide(left)), rightKeys.filter(_ => isSharedSide(right)))
    case _ => new Both(Nil, Nil)
  }

  private[plan] def isTagged(side: LogicalPlan): Boolean = top(side).exists(_.getTagValue(Shared).nonEmpty)

  def hasSharedSide(join: Join): Boolean = {
    val keys = keysOf(join)
    keys.left.nonEmpty || keys.right.nonEmpty
  }

  /**
   * Whether Spark would broadcast a shared side. Its other uses may then get that same broadcast, which ours cannot read.
   * If the side is joined with itself, Spark too computes it twice.
   */
  def sharesBroadcast(join: Join): Boolean = hasSharedSide(join) && !isWithItself(join) &&
    SinceSpark40.broadcastSide(UnbuiltScans.hiddenIn(join), hintOnly = false).exists { built =>
      (if (built == BuildRight) keysOf(join).right else keysOf(join).left).nonEmpty
    }

  private def isWithItself(join: Join): Boolean = {
    val (one, other) = (ScannedFiles.withoutStages(join.left), ScannedFiles.withoutStages(join.right))
    mayDiffer(one) && isSame(one, other)
  }

  /** The cheap tests come first, since most nodes of a query fail them. */
  private[plan] def isSame(one: LogicalPlan, other: LogicalPlan): Boolean =
    one.getClass == other.getClass && one.output.size == other.output.size && comparable(one).sameResult(comparable(other))

  /** Spark 3.5 leaves the ids of a table's columns in the canonical form of its scan. */
  private def comparable(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case scan: DataSourceV2ScanRelation => scan.copy(relation = scan.relation.canonicalized.asInstanceOf[DataSourceV2Relation])
  }

  /** The optimizer may yet add or remove a side's projections and filters. */
  private def top(side: LogicalPlan): Seq[LogicalPlan] = side match {
    case _: Project | _: Filter => side +: top(side.children.head)
    case stage: LogicalQueryStage => top(stage.logicalPlan)
    case _ => Seq(side)
  }

  /** False only for what is known to repeat its rows. A side that is wrongly suspected costs only a shuffle. */
  def mayDiffer(side: LogicalPlan): Boolean = side.exists(differsItself)

  private[plan] def dependsOnOrder(node: LogicalPlan): Boolean =
    node.children.nonEmpty && (!repeats(node) || node.expressions.exists(!_.deterministic))

  private def differsItself(node: LogicalPlan): Boolean =
    !repeats(node) || node.expressions.exists(each => !each.deterministic || Expressions.callsUdf(each))

  private def repeats(node: LogicalPlan): Boolean = node match {
    // Spark sorts the rows before it deals them out in turn. Another engine may not.
    case _: Repartition => !OtherExtensions.areInActiveSession
    case _: Project | _: Filter | _: Join | _: Union | _: Expand | _: Generate | _: Sort | _: RepartitionOperation | _: ComputedOnce => true
    case _: Range | _: LocalRelation | _: OneRowRelation | _: HiveTableRelation | _: SubqueryAlias | _: View => true
    // Two executors may each compute a partition that is not yet cached, and each keeps its own.
    case cached: InMemoryRelation => !mayDiffer(CachedPlans.of(cached))
    case table: LogicalRelation => table.relation.isInstanceOf[HadoopFsRelation] || table.relation.getClass.getName.startsWith("io.evenjoin.")
    case table: DataSourceV2Relation => table.table.isInstanceOf[FileTable] || table.table.getClass.getName.startsWith("org.apache.iceberg.")
    case scan: DataSourceV2ScanRelation => repeats(scan.relation)
    case aggregate: Aggregate =>
      aggregate.groupingExpressions.forall(group => SinceSpark40.isBinaryStable(group.dataType)) &&
      aggregate.aggregateExpressions.flatMap(_.collect { case function: AggregateFunction => function }).forall(ignoresOrder)
    case _ => false
  }

  private[plan] def ignoresOrder(function: AggregateFunction): Boolean = function match {
    case _: Count => true
    case _: Min | _: Max => SinceSpark40.isBinaryStable(function.dataType)
    case _: Sum => function.dataType != DoubleType && function.dataType != FloatType
    case _ => false
  }
}
