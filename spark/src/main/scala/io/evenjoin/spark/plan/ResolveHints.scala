package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Resolves the hints EVENJOIN and NO_EVENJOIN. With names, a hint is for the joins of those tables. Without, it is for
 * every join under it or, if there is none, for the join that it is a side of.
 */
object ResolveHints extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case hint @ UnresolvedHint(name, tables, child) if child.resolved =>
      Seq(EvenJoinHint.Enable, EvenJoinHint.Disable)
        .find(_.name.equalsIgnoreCase(name))
        .fold[LogicalPlan](hint)(mark(child, tables.map(nameOf), _))
  }

  private def mark(plan: LogicalPlan, tables: Seq[String], hint: HintInfo): LogicalPlan =
    if (tables.nonEmpty) markTables(plan, tables, hint)
    else if (plan.exists(_.isInstanceOf[Join])) markJoins(plan, hint)
    else ResolvedHint(plan, hint)

  private def markTables(plan: LogicalPlan, tables: Seq[String], hint: HintInfo): LogicalPlan = plan match {
    case table: SubqueryAlias => if (tables.exists(conf.resolver(_, table.alias))) ResolvedHint(table, hint) else table
    case _ => plan.mapChildren(markTables(_, tables, hint))
  }

  private def markJoins(plan: LogicalPlan, hint: HintInfo): LogicalPlan = plan.mapChildren(markJoins(_, hint)) match {
    case join: Join => join.withNewChildren(Seq(ResolvedHint(join.left, hint), join.right))
    case other => other
  }

  private def nameOf(table: Any): String = table match {
    case name: UnresolvedAttribute => name.nameParts.last
    case other => other.toString
  }
}
