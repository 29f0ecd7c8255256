package io.evenjoin.spark.plan

import io.evenjoin.spark.rows.Infallible
import io.evenjoin.spark.shim.FixedPointRules
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.optimizer.{CollapseProject, ColumnPruning, RemoveNoopOperators}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CTE
import org.apache.spark.sql.types.{DoubleType, LongType}
import scala.collection.mutable

/**
 * Gives the uses that [[MarkUses]] has found one result, with the columns and rows that any of them needs.
 *
 * {{{
 *   a.k, a.x WHERE k = 1     b.y WHERE k = 2           a.k, a.x WHERE k = 1     b.y WHERE k = 2
 *            |                      |                           |                      |
 *           Use                    Use           -->            +---- ComputedOnce ----+
 *            |                      |                                      |
 *        operator               operator                operator: k, x, y WHERE k = 1 OR k = 2
 * }}}
 *
 * Spark optimizes a subquery to its end before the main query, when the other uses' needs are unknown. So a subquery with a
 * use is parked before its scans are built, and the main query has it optimized again.
 */
final class ComputeOnce(spark: SparkSession) extends Rule[LogicalPlan] with PredicateHelper with ConstraintHelper {
  import ComputeOnce._

  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case Subquery(Use(WholePlan, whole, _), _) => plan.withNewChildren(Seq(Parked(whole)))
    case _ if !hasUses(plan) => plan
    // The optimizer prunes a common table to what its visible readers need.
    case _: Subquery if plan.containsPattern(CTE) =>
      plan.mapChildren(query => optimizedUpToHere(unmarked(unparked(query))))
    // Spark must see its aggregate, to make a join of it.
    case Subquery(_, true) => plan.transformDown { case use: Use => Parked(use) }
    case _: Subquery => plan.mapChildren(Parked)
    case _ =>
      val whole = unparked(plan)
      val rest = withoutIdleUses(whole)
      // An idle window reads all columns of the uses under it, until the optimizer has dropped it.
      apply(optimizedUpToHere(if (countOfUses(rest) < countOfUses(whole)) rest else withoutOutermostUses(whole)))
  }

  /** A use that reads no column of its window keeps its own plan, and so the order that its rows had before. */
  private def withoutIdleUses(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries {
    case project @ Project(_, use: Use) if use.isIdleFor(project.references) => project.copy(child = use.child)
    case project @ Project(_, filter @ Filter(condition, use: Use)) if use.isIdleFor(project.references ++ filter.references) =>
      project.copy(child = Filter(withoutImpliedNullTests(condition), use.child))
  }

  /** What an outer operator needs of an inner one shows only once the outer one has been narrowed. */
  private def withoutOutermostUses(plan: LogicalPlan): LogicalPlan = {
    val needs = needsIn(withoutCopies(plan))
    val inner = needs.flatMap(need => needsIn(need.use.child)).map(_.use.operator).toSet
    val replacements = needs.groupBy(_.use.operator).collect { case (operator, all) if !inner(operator) => operator -> replacement(all) }
    plan.transformUpWithSubqueries { case Filter(condition, use: Use) => Filter(withoutImpliedNullTests(condition), use) }
      .transformUpWithSubqueries { case Use(operator, rows, _) if replacements.contains(operator) => replacements(operator)(rows) }
  }

  /** Spark puts them first, when it has pushed a filter as far as it can. Pushed further, they would compute a value ahead of its guard. */
  private def withoutImpliedNullTests(condition: Expression): Expression = {
    val tests = splitConjunctivePredicates(condition)
    val implied = constructIsNotNullConstraints(ExpressionSet(tests.filterNot(_.isInstanceOf[IsNotNull])), Nil)
    tests.filterNot(implied.contains).reduce(And(_, _))
  }

  private def replacement(needs: Seq[Need]): LogicalPlan => LogicalPlan = {
    val first = needs.head.use.child
    val columns = (needs.flatMap(_.columns) ++ ordinals(first, AttributeSet(orderOf(first)))).distinct.sorted
    val pruned = prunedTo(columns, first)
    val filters = needs.map(need => ExpressionSet(need.filtersOn(first)))
    val haveOneFilter = filters.forall(_ == filters.head) && filters.head.forall(test => test.deterministic && !SubqueryExpression.hasSubquery(test))
    // A window stores all that its use reads, so a use that needs the rows of all others computes these values in any case.
    val widest = needs.zip(filters).collectFirst {
      case (need, own) if need.use.windowColumns > 0 && own.forall(Infallible(_)) && filters.forall(all => own.forall(all.contains)) => need
    }
    val computedAnyway = widest.toSeq.flatMap(need => prunedTo(need.columns, first).flatMap(_.expressions))
    // One result would compute values that no use needs.
    val mayFailNeedlessly = !haveOneFilter && (pruned.flatMap(_.expressions).diff(computedAnyway) ++ needs.flatMap(_.filters)).exists(_.exists(mayFail))
    val result = new ComputedOnce.Result
    if (needs.size == 1 || !pruned.exists(TagSharedSides.dependsOnOrder) || mayFailNeedlessly) identity
    else { rows =>
      val isNeeded = if (haveOneFilter) allOf(needs.head.filtersOn(rows)) else widest.fold(anyOf(needs, rows))(need => allOf(need.filtersOn(rows)))
      val needed = Project(columns.map(rows.output), Filter(isNeeded, rows))
      ComputedOnce.of(result, orderOf(needed), needed)
    }
  }

  private def prunedTo(columns: Seq[Int], rows: LogicalPlan): LogicalPlan =
    FixedPointRules("Prune a use", conf.optimizerMaxIterations, Pruning).execute(Project(columns.map(rows.output), unmarked(rows)))

  /** Users count on the order of a window or a sorted limit in a later `collect_list`, even after a broadcast join. */
  private def orderOf(rows: LogicalPlan): Seq[SortOrder] = rows match {
    case window: Window => window.partitionSpec.map(SortOrder(_, Ascending)) ++ window.orderSpec
    case sort: Sort => sort.order.takeWhile(key => key.deterministic && !SubqueryExpression.hasSubquery(key))
    case _: Project | _: Filter | _: GlobalLimit | _: LocalLimit => orderOf(rows.children.head).takeWhile(_.references.subsetOf(rows.outputSet))
    case _ => Nil
  }

  /** It also says what follows for each column alone, since Spark moves only whole conjuncts through an aggregate or a window. */
  private def anyOf(needs: Seq[Need], rows: LogicalPlan): Expression = {
    val any = needs.map(need => allOf(need.filtersOn(rows).filter(Infallible(_)))).reduce(Or(_, _))
    any.references.toSeq.flatMap(column => extractPredicatesWithinOutputSet(any, AttributeSet(column))).foldLeft(any)(And(_, _))
  }

  private def allOf(tests: Seq[Expression]): Expression = tests.foldLeft[Expression](Literal.TrueLiteral)(And(_, _))

  /** False only for what is known not to, whatever its children do. */
  private def mayFail(part: Expression): Boolean = part match {
    case _: Alias | _: SortOrder | _: CreateNamedStruct | _: SubqueryExpression | _: InSubquery | _: AggregateExpression => false
    case _: WindowExpression | _: WindowSpecDefinition | _: WindowFrame | _: SpecialFrameBoundary | _: WindowFunction => false
    case _: First | _: Last | _: MaxMinBy | _: Min | _: Max | _: Count | _: CollectList | _: CollectSet => false
    case _: Sum | _: Average => part.dataType != DoubleType && (conf.ansiEnabled || part.dataType != LongType)
    case _ => !Infallible.isInfallibleItself(part)
  }

  private def needsIn(plan: LogicalPlan): Seq[Need] = {
    def under(node: LogicalPlan, read: AttributeSet, filters: Seq[Expression]): Seq[Need] = node.subqueries.flatMap(needsIn) ++ (node match {
      case use: Use => Need(use, ordinals(use, read), filters) +: needsIn(use.child)
      case Project(_, child) => under(child, node.references, Nil)
      case Filter(condition, child) => under(child, read ++ node.references, splitConjunctivePredicates(condition))
      case _ => node.children.flatMap(needsIn)
    })
    under(plan, plan.outputSet, Nil)
  }

  /** Runs the optimizer until it reaches this rule, which parks the plan. Its subqueries are optimized to their end. */
  private def optimizedUpToHere(plan: LogicalPlan): LogicalPlan =
    if (plan.exists(_.isInstanceOf[Command])) plan.mapChildren(optimizedUpToHere)
    else spark.sessionState.optimizer.execute(Subquery(Use(WholePlan, plan), correlated = false)).collectFirst { case Parked(whole) => whole }.get
}

private object ComputeOnce {
  private val WholePlan: Int = -1
  private val Pruning: Seq[Rule[LogicalPlan]] = Seq(ColumnPruning, CollapseProject, RemoveNoopOperators)

  /** @param columns the ordinals of those that the use reads */
  private final case class Need(use: Use, columns: Seq[Int], filters: Seq[Expression]) {
    def filtersOn(rows: LogicalPlan): Seq[Expression] = {
      val same = AttributeMap(use.output.zip(rows.output))
      filters.map(_.transform { case column: Attribute => same.getOrElse(column, column) })
    }
  }

  /** Hides a plan from the optimizer. */
  private final case class Parked(plan: LogicalPlan) extends LeafNode {
    override def output: Seq[Attribute] = plan.output

    override lazy val deterministic: Boolean = plan.deterministic

    override def computeStats(): Statistics = Statistics(conf.defaultSizeInBytes)
  }

  private def ordinals(plan: LogicalPlan, columns: AttributeSet): Seq[Int] = plan.output.indices.filter(i => columns.contains(plan.output(i)))

  private def hasUses(plan: LogicalPlan): Boolean = countOfUses(plan) > 0

  private def countOfUses(plan: LogicalPlan): Int = plan.collectWithSubqueries { case _: Use | _: Parked => () }.size

  /** Only one copy of a shared plan runs, so the uses in the others do not count. */
  private def withoutCopies(plan: LogicalPlan): LogicalPlan = {
    val seen = mutable.Set.empty[ComputedOnce.Result]
    plan.transformDownWithSubqueries { case copy: ComputedOnce => if (seen.add(copy.result)) copy else LocalRelation(copy.output) }
  }

  private def unmarked(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries { case use: Use => use.child }

  private def unparked(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries { case Parked(hidden) => unparked(hidden) }
}
