package io.evenjoin.spark.evidence

import java.lang.ref.SoftReference
import scala.collection.compat._
import scala.collection.concurrent.TrieMap
import scala.util.control.NonFatal

import io.evenjoin.spark.rows.Inlining
import org.apache.commons.collections4.map.LRUMap
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.plans.{FullOuter, Inner, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.datasources.{DataSourceUtils, HadoopFsRelation, LogicalRelation}
import org.slf4j.LoggerFactory

/**
 * Evidence from a small sample of the tables under a join. It is known before the join starts, so it also covers the
 * small joins that Spark would broadcast and never shuffle.
 *
 * Each step reads more than the one before, and most joins stop early. Samples are remembered for each version of a
 * table, and the first two steps ignore the query's filters, so a new query on the same tables usually reads nothing.
 *
 * {{{
 *   the keys of the smaller table ------ none is repeated: there can be no product
 *     |
 *   the keys of both tables ------------ nothing is heavy enough to matter
 *     |
 *   both, as the query filters and deduplicates them
 * }}}
 */
object TableSamples extends PredicateHelper {

  /** Of a larger union only the largest tables are sampled, since the query waits for that. */
  private val MaxTables = 8

  private val MaxRemembered = 256
  private val remembered = java.util.Collections.synchronizedMap(new LRUMap[Any, SoftReference[Option[SampledKeys]]](MaxRemembered))

  /**
   * None if a side cannot be traced to a table, or if a step shows that there is nothing to find.
   *
   * @param onlyProducts whether a key that is hot in one side alone is of no interest. It is asked only once both
   *   sides are traced, since it may need their statistics.
   * @param matters whether the tables, before any filter, are worth a closer look
   */
  def evidence(join: Join, onlyProducts: => Boolean, matters: Evidence => Boolean): Option[Evidence] = join match {
    case ExtractEquiJoinKeys(_, leftKeys, rightKeys, _, _, _, _, _) =>
      def tables(side: Side) = Some(traced(side).sortBy(-_.bytes).take(MaxTables)).filter(_.nonEmpty)
      def samples(side: Seq[Side]) = Some(side.flatMap(_.sample)).filter(_.nonEmpty)
      def joined(left: Seq[Side], right: Seq[Side]) = samples(left).flatMap(lefts => samples(right).map(SampledKeys.joined(lefts, _)))
      for {
        left <- tables(Side(join.left, leftKeys))
        right <- tables(Side(join.right, rightKeys))
        if !onlyProducts || Seq(left, right).sortBy(_.map(_.bytes).sum).forall(_.exists(_.mayRepeatKeys))
        if joined(left.map(_.wholeTable), right.map(_.wholeTable)).exists(matters)
        found <- joined(left, right)
      } yield found
    case _ => None
  }

  /**
   * Whether the plan reads a source of which there can be no sample, such as an Iceberg table or the copy that Delta
   * makes of a MERGE's source.
   */
  def readsOtherSource(plan: LogicalPlan): Boolean = plan.exists {
    case stage: LogicalQueryStage => readsOtherSource(stage.logicalPlan)
    case _: LogicalRelation | _: Range | _: LocalRelation => false
    case node => node.children.isEmpty
  }

  /** Whether a sample of the table under a plan has no two rows with the same keys. False if there is no sample. */
  def showsNoRepeat(plan: LogicalPlan, keys: Seq[Expression]): Boolean =
    plan.collectLeaves().size == 1 && traced(Side(plan, keys)).flatMap(_.sample).exists(!_.hasRepeatedKey)

  /**
   * A side of a join in terms of a plan below it.
   *
   * @param distinctBy the side has only one row, or a few, for each value of these
   */
  private final case class Side(
      plan: LogicalPlan,
      keys: Seq[Expression],
      filters: Seq[Expression] = Nil,
      distinctBy: Option[Seq[Expression]] = None) {
    def expressions: Seq[Expression] = keys ++ filters ++ distinctBy.toSeq.flatten

    def below(child: LogicalPlan, change: Expression => Expression = identity): Side =
      Side(child, keys.map(change), filters.map(change), distinctBy.map(_.map(change)))

    def bytes: BigInt = plan.stats.sizeInBytes

    def mayRepeatKeys: Boolean =
      !distinctBy.exists(ExpressionSet(_).subsetOf(ExpressionSet(keys))) && wholeTable.sample.exists(_.hasRepeatedKey)

    def wholeTable: Side = Side(plan, keys, partitionAndDataFilters._1)

    /**
     * The side's sample, cached in the plan. Adaptive execution asks again after each stage, and even listing the files
     * each time would be too slow.
     */
    def sample: Option[SampledKeys] = {
      val ofThisQuery = plan.getTagValue(Samples).getOrElse(new SamplesOfQuery)
      plan.setTagValue(Samples, ofThisQuery)
      ofThisQuery.bySide.getOrElseUpdate((keys, filters, distinctBy), unlessFailed(read(this)))
    }

    def partitionAndDataFilters: (Seq[Expression], Seq[Expression]) =
      Some(plan).collect { case table: LogicalRelation => table.relation } match {
        case Some(files: HadoopFsRelation) => DataSourceUtils.getPartitionFiltersAndDataFilters(files.partitionSchema, filters)
        case _ => (Nil, filters)
      }
  }

  private final class SamplesOfQuery extends Serializable {
    @transient lazy val bySide: TrieMap[Any, Option[SampledKeys]] = TrieMap.empty
  }

  private val Samples = TreeNodeTag[SamplesOfQuery]("evenjoin.samples")

  /** Follows the side down to its tables, of which a union has several. One that cannot be followed is left out. */
  private def traced(side: Side): Seq[Side] = side.plan match {
    case stage: LogicalQueryStage => traced(side.below(stage.logicalPlan))
    case project: Project => Inlining.of(project.projectList, side.expressions).map(side.below(project.child, _)).toSeq.flatMap(traced)
    case Filter(condition, child) => traced(side.copy(child, filters = splitConjunctivePredicates(condition) ++ side.filters))
    case aggregate: Aggregate =>
      Inlining.of(aggregate.aggregateExpressions, side.expressions).toSeq.flatMap { inlined =>
        val below = side.below(aggregate.child, inlined(_).transform(valueOfSomeRow))
        traced(below.copy(distinctBy = below.distinctBy.orElse(Some(aggregate.groupingExpressions))))
      }
    case window: Window =>
      // A filter on a window function, such as row_number() = 1, is taken to keep one row of each of its partitions.
      val (onFunctions, others) = side.filters.partition(_.references.intersect(window.windowOutputSet).nonEmpty)
      traced(Side(window.child, side.keys, others, side.distinctBy.orElse(Option.when(onFunctions.nonEmpty)(window.partitionSpec))))
    case _: WindowGroupLimit | _: Sort | _: RepartitionOperation | _: RebalancePartitions => traced(side.below(side.plan.children.head))
    case union: Union =>
      union.children.flatMap { branch =>
        val columns = AttributeMap(union.output.zip(branch.output))
        traced(side.below(branch, _.transformUp { case column: Attribute => columns.getOrElse(column, column) }))
      }
    case join: Join => wholeSides(join).flatMap(kept => traced(side.below(kept)))
    case table @ (_: LogicalRelation | _: Range | _: LocalRelation) =>
      // A table knows its columns by their stored names, which a query may spell in another case.
      val stored = AttributeMap(table.output.map(column => column -> column))
      Option.when(side.expressions.forall(isSafeOnDriver(_, table))) {
        side.below(table, _.transform { case column: Attribute => stored(column) })
      }.toSeq
    case _ => Nil
  }

  /**
   * The sides of which a join is likely to keep all rows. An inner join does if it looks them up in a whole table. One
   * with a filtered table may keep very few, and a sample of the other side would then show skew that is not there.
   */
  private def wholeSides(join: Join): Seq[LogicalPlan] = join.joinType match {
    case LeftOuter => Seq(join.left)
    case RightOuter => Seq(join.right)
    case FullOuter => join.children
    case Inner => join.children.zip(join.children.reverse).collect { case (side, other) if isUnfiltered(other) => side }
    case _ => Nil
  }

  private def isUnfiltered(plan: LogicalPlan): Boolean = plan match {
    case stage: LogicalQueryStage => isUnfiltered(stage.logicalPlan)
    case project: Project => isUnfiltered(project.child)
    case Filter(condition, child) => splitConjunctivePredicates(condition).forall(_.isInstanceOf[IsNotNull]) && isUnfiltered(child)
    case _ => plan.children.isEmpty
  }

  private val valueOfSomeRow: PartialFunction[Expression, Expression] = {
    case AggregateExpression(function @ (_: First | _: Last | _: Min | _: Max | _: MaxMinBy), _, _, None, _) => function.children.head
  }

  /** Whether the driver may evaluate the expression on sampled rows. It runs no code of the user's, and no subquery. */
  private def isSafeOnDriver(expression: Expression, table: LogicalPlan): Boolean =
    expression.deterministic && expression.references.subsetOf(table.outputSet) && !expression.exists {
      case _: UserDefinedExpression | _: objects.Invoke | _: PlanExpression[_] | _: AggregateExpression => true
      case _ => false
    }

  private def read(side: Side): Option[SampledKeys] = {
    val (partitionFilters, dataFilters) = side.partitionAndDataFilters
    val wanted = AttributeSet(side.copy(filters = dataFilters).expressions)
    SampledTable.of(side.plan, wanted, partitionFilters).flatMap { table =>
      val bound = side.copy(filters = dataFilters).below(side.plan, BindReferences.bindReference(_, table.columns))
      val key = (table.version, table.columns.map(_.name), bound.keys, bound.filters, bound.distinctBy)
      Option(remembered.get(key)).flatMap(found => Option(found.get)).getOrElse {
        val sample = unlessFailed(Some(table.sample(() => hasher(bound))))
        remembered.put(key, new SoftReference(sample))
        sample
      }
    }
  }

  private def hasher(bound: Side): InternalRow => Option[SampledKeys.Row] = {
    val side = bound.below(bound.plan, _.freshCopyIfContainsStatefulExpression())
    val (key, group) = (new XxHash64(side.keys), side.distinctBy.map(new XxHash64(_)))
    def hash(of: Expression, row: InternalRow) = of.eval(row).asInstanceOf[Long]
    row => Option.when(side.filters.forall(_.eval(row) == true)) {
      SampledKeys.Row(if (side.keys.exists(_.eval(row) == null)) SampledKeys.NullKey else hash(key, row), group.map(hash(_, row)))
    }
  }

  /** Without a sample the join is Spark's, which reports any real fault of the table or the query in its own words. */
  private def unlessFailed(sample: => Option[SampledKeys]): Option[SampledKeys] =
    try sample
    catch {
      case NonFatal(failure) =>
        LoggerFactory.getLogger(getClass).debug("Could not sample a side of a join", failure)
        None
    }
}
