package io.evenjoin.spark.sharing

import io.evenjoin.spark.operator.{EvenJoinExec, ForcedJoin, PlannedJoin, ProjectedJoin}
import io.evenjoin.spark.plan.OnClause
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import org.apache.spark.sql.execution.SparkPlan
import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.spec.JoinType
import io.evenjoin.spark.nested.NestedType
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
 *
 * @param whole nested columns that must not travel as leaves
 */
final class WidestJoin private (jobs: java.util.List[JoinShape], whole: Seq[Attribute]) {
  def this(jobs: java.util.List[JoinShape]) = this(jobs, Nil)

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

  private val nested = operator.children.flatMap(_.output).filter(column => NestedType.isNested(column.dataType))

  lazy val planned: PlannedJoin = spark.withActive {
    val ofJobs = shapes.flatMap(job => job.evaluated ++ ownPredicates(job) ++ Side.values.flatMap(ownFilters(job, _)))
    PlannedJoin.of(DataTypeUtils.fromAttributes(operator.output), ProjectedJoin.of(operator)).inLeaves(Expressions.list(whole ++ ofJobs))
  }

  /** The widest join of some of its jobs. It has their columns in the same form as this one. */
  def restrictedTo(some: java.util.List[JoinShape]): WidestJoin = if (some == jobs) this else {
    val fewer = new WidestJoin(some, nested.filterNot(isInLeaves))
    if (fewer.nested.exists(column => fewer.isInLeaves(column) != isInLeaves(column))) {
      throw new EvenJoinException(ErrorCode.INPUT_CHANGED, s"The footers of $first have changed.", "The jobs run apart.")
    }
    fewer
  }

  /** The job's own join, with its nested columns in the form that they have here. */
  def asGiven(job: JoinShape, own: PlannedJoin): PlannedJoin = own.givenInLeaves(Expressions.list(for {
    side <- Side.values.toSeq
    (column, common) <- job.operator.sides.on(side).output.zip(job.sides.on(side).columns) if isInLeaves(common)
  } yield column))

  /** Which of the narrower joins has the job's rows, or -1 if the widest has them. */
  def narrowerJoinOf(job: JoinShape): Int = if (isNarrower(job)) narrower.indexWhere(_.restriction == job.restriction) else -1

  /** Where the job's columns are in the widest join's batches. */
  def columnsOf(job: JoinShape): Both[java.util.List[Integer]] =
    Both.of { side =>
      val columns = job.sides.on(side).columns.flatMap(planned.leaves.expand)
      Expressions.list(columns.map(column => Int.box(SideLayout.indexOf(column, scanned.on(side)))))
    }

  def narrowerJoins: java.util.List[NarrowerJoin.Spec] = Expressions.list(narrower.map { job =>
    val errors = spark.sparkContext.longAccumulator
    val clause = new OnClause(planned.leaves.readingLeaves((job.keys ++ ownPredicates(job)).reduce(And)), scanned)
    val filters = Both.of[java.util.List[Expression]](side => Expressions.list(ownFilters(job, side).map(planned.leaves.readingLeaves)))
    new NarrowerJoin.Spec(filters, clause.operands(JoinType.INNER, Both.of(_ => errors)), errors)
  })

  private def scanned = planned.layouts.map[java.util.List[Attribute]](_.scanned)

  private def isInLeaves(column: Attribute) = NestedType.isNested(column.dataType) && planned.leaves.parts.contains(column.exprId)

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
