package io.evenjoin.spark.sharing

import io.evenjoin.spark.operator.{EvenJoinExec, ForcedJoin, PlannedJoin, ProjectedJoin}
import io.evenjoin.spark.plan.OnClause
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import org.apache.spark.sql.execution.SparkPlan
import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.spec.JoinType
import io.evenjoin.spark.rows.{Expressions, SideLayout}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.types.DataTypeUtils

/**
 * The one join that has all the rows and columns of several joins of the same tables and key. Those that ask more of a
 * row or a pair than it does are its narrower joins.
 *
 * {{{
 *            type    columns   left filter   ON
 *   job 1    inner   a b                     key                    takes the widest join's pairs
 *   job 2    left    b c                     key                    and its padded left rows too
 *   job 3    right   a         d > 0         key                    narrower join 0
 *   job 4    left    c                       key AND a window       narrower join 1
 *   widest   full    a b c d                 key
 * }}}
 */
final class WidestJoin(jobs: java.util.List[JoinShape]) {
  private val shapes = Expressions.seq(jobs)
  private val first = shapes.head
  private val spark = first.operator.session

  private val predicates = first.predicates.filter(each => shapes.forall(_.predicates.exists(each.semanticEquals)))

  /** Whether all jobs filter that side alike. */
  private val filteredAlike =
    Both.of[Boolean](side => shapes.map(shape => JoinShape.meaning(shape.sides.on(side).filters)).distinct.size == 1)

  val joinType: JoinType =
    if (shapes.forall(shape => shape.joinType == first.joinType && shape.restriction == first.restriction)) first.joinType
    else JoinType.padding(Both.of[java.lang.Boolean](side => shapes.exists(_.joinType.tracksMatches(side))))

  private val narrower = shapes.filter(isNarrower).groupBy(_.restriction).values.map(_.head).toIndexedSeq.sortBy(shapes.indexOf(_))

  private val operator = spark.withActive {
    val sides = Both.of[SparkPlan](side => ForcedJoin.plannedAlone(spark, input(side)))
    EvenJoinExec(joinType, (first.keys ++ predicates).reduce(And), sides.left, sides.right, narrowerJoins = narrower.size)
  }

  def planned: PlannedJoin = spark.withActive(PlannedJoin.of(DataTypeUtils.fromAttributes(operator.output), ProjectedJoin.of(operator)))

  

  /** Which of the narrower joins has the job's rows, or -1 if the widest has them. */
  def narrowerJoinOf(job: JoinShape): Int = if (isNarrower(job)) narrower.indexWhere(_.restriction == job.restriction) else -1

  /** Where the job's columns are in the widest join's batches. */
  def columnsOf(job: JoinShape): Both[java.util.List[Integer]] =
    Both.of(side => Expressions.list(job.sides.on(side).columns.map(column => Int.box(SideLayout.indexOf(column, scanned.on(side))))))

  def narrowerJoins: java.util.List[NarrowerJoin.Spec] = Expressions.list(narrower.map { job =>
    val errors = spark.sparkContext.longAccumulator
    val clause = new OnClause((job.keys ++ ownPredicates(job)).reduce(And), scanned)
    val filters = Both.of[java.util.List[Expression]](side => Expressions.list(ownFilters(job, side)))
    new NarrowerJoin.Spec(filters, clause.operands(JoinType.INNER, Both.of(_ => errors)), errors)
  })

  private def scanned = operator.operands.layouts.map[java.util.List[Attribute]](_.scanned)

  private def ownPredicates(job: JoinShape) = job.predicates.filterNot(each => predicates.exists(each.semanticEquals))

  private def ownFilters(job: JoinShape, side: Side) = if (filteredAlike.on(side)) Nil else job.sides.on(side).filters

  /**
   * Whether the job has filters or predicates of its own. A semi join counts as narrower too, because an outer join
   * does not emit its rows.
   */
  private def isNarrower(job: JoinShape): Boolean =
    ownPredicates(job).nonEmpty || Side.values.exists(ownFilters(job, _).nonEmpty) ||
      (job.joinType == JoinType.SEMI && joinType != JoinType.SEMI)

  private def input(side: Side): LogicalPlan = {
    val table = first.sides.on(side).table
    val wanted = shapes.map(_.sides.on(side).filters.reduceOption(And).getOrElse(Literal.TrueLiteral)).distinct.reduce(Or)
    val used = AttributeSet(shapes.flatMap(job => job.sides.on(side).columns ++ ownFilters(job, side)))
    Project(table.output.filter(used.contains), Filter(wanted, table))
  }
}
