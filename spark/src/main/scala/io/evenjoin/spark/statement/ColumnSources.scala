package io.evenjoin.spark.statement

import io.evenjoin.storage.commit.Statement.Reads
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern.CURRENT_LIKE
import org.apache.spark.sql.types.StringType
import scala.collection.mutable

/**
 * The lineage of each column of a query: what it depends on, and so whether it may differ in another run.
 *
 * {{{
 *   cost * 1.1, 'x'          Inputs
 *   uuid()                   Chance
 *   collect_list(cost)       Inputs and Chance: any aggregate or window function may depend on the order of its rows
 *   now()                    Time
 *   current_date()           Varying, like all that follows
 *   now() - ts
 *   f(cost)                  with Chance, since a user's function may be random without saying so
 *   sum(cost), over rows that a function, chance or the clock has selected
 * }}}
 *
 * @param query before the optimizer, which folds the clock into constants
 * @param constantsVary whether the other run has other constants, any of which may then be its id or its time
 */
private final class ColumnSources(query: LogicalPlan, constantsVary: Boolean = false) {
  import ColumnSources._

  private val sources = mutable.Map.empty[ExprId, Set[Source]]
  private val tables = mutable.Map.empty[Long, Seq[Attribute]]

  /** Columns that depend on the clock alone. The optimizer folds what a later operator makes of them too. */
  private val clockColumns = mutable.Map.empty[ExprId, Expression]
  private val clockUses = mutable.Buffer.empty[Expression]
  private var rowsVary = false
  private var found = Reads.FILES

  visit(query)

  /** In the order of the query's output. */
  val columns: Seq[Set[Source]] = query.output.map(of)

  def clock: Option[ClockUse] = Some(clockUses.toSeq).filter(_.nonEmpty).map(new ClockUse(_))

  /** How far the query's use of the clock keeps it from being repeatable. */
  def reads: Reads = found

  private def visit(plan: LogicalPlan): Unit = {
    (plan.children ++ plan.subqueries).foreach(visit)
    val expressions = plan.expressions.map(withClocks)
    clockUses ++= expressions.filter(_.exists(ClockUse.isClock))
    val deciding = plan match {
      case _: Project | _: CTERelationRef => Nil
      case grouped: Aggregate => grouped.groupingExpressions.map(withClocks)
      case _ => expressions
    }
    val used = mixed(deciding.flatMap(of).toSet + Inputs)
    rowsVary ||= used != Set(Inputs) || plan.isInstanceOf[Sample] || plan.isInstanceOf[ScriptTransformation]
    for (alias <- plan.expressions.flatMap(_.collect { case alias: Alias => alias }); value = withClocks(alias.child)) {
      add(alias.exprId, of(value))
      if (ClockUse.dependsOnClockAlone(value)) clockColumns(alias.exprId) = value
    }
    plan match {
      case table: CTERelationDef => tables(table.id) = table.output
      case table: CTERelationRef if tables.contains(table.cteId) => merge(table.output, Seq(tables(table.cteId)))
      case _: LocalRelation | _: Range if constantsVary => plan.output.foreach(column => add(column.exprId, Set(Varying)))
      case union: Union => merge(union.output, union.children.map(_.output))
      case _ =>
        val made: Source = if (used == Set(Inputs) && !plan.isInstanceOf[ScriptTransformation]) Inputs else Varying
        plan.output.map(_.exprId).filterNot(sources.contains).foreach(add(_, Set(made)))
    }
  }

  /** Gives each column the sources of the columns in its place in the branches. */
  private def merge(output: Seq[Attribute], branches: Seq[Seq[Attribute]]): Unit =
    for ((column, inBranches) <- output.zip(branches.transpose)) {
      add(column.exprId, mixed(inBranches.flatMap(of).toSet))
      inBranches.map(branch => clockColumns.get(branch.exprId)).distinct match {
        case Seq(Some(same)) => clockColumns(column.exprId) = same
        case _ => clockColumns -= column.exprId
      }
    }

  private def of(expression: Expression): Set[Source] = expression match {
    case column: Attribute => sources.getOrElse(column.exprId, Set(Inputs))
    case OuterReference(column) => of(column)
    case _ if ClockUse.dependsOnClockAlone(expression) =>
      if (ClockUse.changesEachSecond(expression)) noted(Reads.TIME, Time) else Set(Varying)
    case _ if constantsVary && (expression.foldable || expression.isInstanceOf[ExpressionWithRandomSeed]) => Set(Varying)
    case _: Literal => Set.empty
    case _: UserDefinedExpression | _: CallMethodViaReflection => Set(Varying, Chance)
    case _: LeafExpression if expression.containsPattern(CURRENT_LIKE) => noted(Reads.FUNCTIONS, Varying)
    case cast: Cast if isSpecialTime(cast.child) => noted(Reads.FUNCTIONS, Varying)
    case _: AggregateExpression | _: WindowExpression => mixed(ofParts(expression) + ofRows + Chance)
    case _: SubqueryExpression => mixed(ofParts(expression) + ofRows)
    case _: Alias | _: CreateNamedStruct => ofParts(expression)
    case _: Nondeterministic => mixed(ofParts(expression) + Chance)
    case _ => mixed(ofParts(expression))
  }

  private def ofRows: Source = if (rowsVary) Varying else Inputs

  private def ofParts(expression: Expression): Set[Source] = {
    val results = Seq(expression).collect { case subquery: SubqueryExpression => subquery.plan.output }.flatten
    (expression.children ++ results).flatMap(of).toSet
  }

  /**
   * The sources of a value that is computed from these. Combined with other values, the time is no longer a plain
   * timestamp of the run, so the result counts as `Varying`.
   */
  private def mixed(parts: Set[Source]): Set[Source] =
    if (parts(Time) && (parts(Inputs) || parts(Varying))) noted(Reads.FUNCTIONS, Varying) ++ parts.filter(_ == Chance) else parts

  private def noted(reads: Reads, source: Source): Set[Source] = {
    if (reads.compareTo(found) > 0) found = reads
    Set(source)
  }

  private def add(column: ExprId, more: Set[Source]): Unit = sources(column) = sources.getOrElse(column, Set.empty) ++ more

  private def withClocks(expression: Expression): Expression = expression.transformUp {
    case column: Attribute => clockColumns.getOrElse(column.exprId, column)
  }
}

private object ColumnSources {
  sealed trait Source
  case object Inputs extends Source
  case object Chance extends Source

  /** The time of the run, to the second or finer. */
  case object Time extends Source

  /** Anything else that may differ between two runs on the same inputs. */
  case object Varying extends Source

  /** A text that Spark casts to a time near the present. */
  private def isSpecialTime(value: Expression): Boolean = value match {
    case Literal(text, _: StringType) => String.valueOf(text).matches("(?is)\\s*(now|today|yesterday|tomorrow)\\b.*")
    case _ => false
  }
}
