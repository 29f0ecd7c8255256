package io.evenjoin.spark.plan

import io.evenjoin.spark.evidence.TableSamples
import io.evenjoin.spark.rows.{Expressions, Infallible}
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, SubqueryExpression}
import org.apache.spark.sql.catalyst.optimizer.{CollapseProject, ColumnPruning, JoinSelectionHelper}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Orders the joins of a written chain: first those that add few rows, then the one that multiplies them, and last the outer
 * lookups. Fewer rows and columns are then shuffled, and the tiles of the product reach the writer whole.
 *
 * {{{
 *   (clicks LEFT JOIN impressions) LEFT JOIN conversions   -->   (clicks LEFT JOIN conversions) LEFT JOIN impressions
 * }}}
 *
 * The order is free if both conditions read the same side of the lower join, and neither join pads that side. Each of
 * its rows then finds its partners in the two other tables independently.
 */
object OrderChains extends Rule[LogicalPlan] with JoinSelectionHelper {
  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case _: RowLevelWrite => plan
    case write: Command if write.children.size == 1 && WholeStatements.chains(conf) => write.mapChildren(underWrite)
    case _ => plan
  }

  /** Finds the last join that is ours. A lookup over it stays there, where it leaves tiles whole. */
  private def underWrite(plan: LogicalPlan): LogicalPlan = plan match {
    case _ if !plan.expressions.forall(_.deterministic) || plan.collect { case join: Join => join }.size < 2 => plan
    case join: Join if isOurs(join) => reordered(join)
    case _: Join | _: Project | _: Filter | _: Generate | _: Sort | _: RepartitionOperation | _: RebalancePartitions => plan.mapChildren(underWrite)
    case _ => plan
  }

  private def reordered(plan: LogicalPlan): LogicalPlan = plan match {
    case _: Project if withoutPruning(plan).isInstanceOf[Join] => plan.mapChildren(reordered)
    case join: Join if join.expressions.forall(_.deterministic) =>
      val upper = join.mapChildren(reordered).asInstanceOf[Join]
      sunk(upper).fold[LogicalPlan](upper)(last => CollapseProject(ColumnPruning(Project(upper.output, last))))
    case _ => plan
  }

  /** Moves a join under all those that belong after it. */
  private def sunk(upper: Join): Option[Join] = (for {
    above <- unpaddedSides(upper).view
    lower <- Seq(withoutPruning(upper.children(above))).collect { case join: Join if mayTrade(upper, join) => join }
    shared <- unpaddedSides(lower)
    first = withSide(upper, above, lower.children(shared))
    last = withSide(lower, shared, first)
    if first.missingInput.isEmpty && first.duplicateResolved && last.duplicateResolved && isOurs(upper)
    if isOuterLookup(lower, 1 - shared) || (multipliesMore(lower, first) && isOurs(last))
  } yield withSide(lower, shared, sunk(first).getOrElse(first))).headOption

  /** The sides whose rows a join hands on, and never replaces by nulls. */
  private def unpaddedSides(join: Join): Seq[Int] = join.joinType match {
    case Inner => Seq(0, 1)
    case LeftOuter | LeftSemi | LeftAnti => Seq(0)
    case RightOuter => Seq(1)
    case _ => Nil
  }

  /** An inner join drops rows, so the join that moves under it sees more of them, and must not fail on those. */
  private def mayTrade(upper: Join, lower: Join): Boolean =
    Seq(upper, lower).forall(join => join.hint == JoinHint.NONE && JoinEligibility.unsupported(join).isEmpty) &&
      JoinEligibility.emitsPairs(lower) && (lower.joinType != Inner || upper.condition.forall(Infallible(_))) &&
      !upper.exists(_.expressions.exists(dependsOnItsRows))

  /** Whether it matters on which rows, or in which order, an expression is evaluated. */
  private def dependsOnItsRows(expression: Expression): Boolean =
    !expression.deterministic || Infallible.refusesValues(expression) || Expressions.callsUdf(expression) ||
      SubqueryExpression.hasSubquery(expression)

  /**
   * A sample counts the pairs of equal keys, of which a condition may keep very few. An inner join with one stays where it
   * is, and an outer join moves only over a join that adds few rows.
   */
  private def multipliesMore(join: Join, other: Join): Boolean = WholeStatements.forcesChains(conf) || {
    val isExact = !JoinEligibility.clauseOf(join).exists(_.hasPredicates)
    (isExact || join.joinType != Inner) && TableSamples.evidence(join, onlyProducts = true, _ => true).exists { product =>
      product.pairs > product.inputRows && TableSamples.evidence(other, onlyProducts = false, _ => true).exists { rest =>
        2 * rest.pairs < product.pairs && (isExact || rest.pairs <= rest.inputRows)
      }
    }
  }

  /** One whose keys repeat would become a join over the whole product. */
  private def isOuterLookup(join: Join, table: Int): Boolean = join match {
    case ExtractEquiJoinKeys(LeftOuter | RightOuter, leftKeys, rightKeys, _, _, _, _, _) =>
      canBroadcastBySize(join.children(table), conf) && TableSamples.showsNoRepeat(join.children(table), Seq(leftKeys, rightKeys)(table))
    case _ => false
  }

  private def isOurs(join: Join): Boolean = !UnbuiltScans.areIn(join) && JoinPolicy.underOurWrite(join).isRight

  private def withSide(join: Join, index: Int, side: LogicalPlan): Join = if (index == 0) join.copy(left = side) else join.copy(right = side)

  private def withoutPruning(plan: LogicalPlan): LogicalPlan = plan match {
    case Project(columns, child) if columns.forall(_.isInstanceOf[Attribute]) => withoutPruning(child)
    case _ => plan
  }
}
