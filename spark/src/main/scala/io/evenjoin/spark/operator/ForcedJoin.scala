package io.evenjoin.spark.operator

import io.evenjoin.spark.plan.JoinTypes
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LocalRelation, LogicalPlan, Project, SubqueryAlias}
import org.apache.spark.sql.execution.{FilterExec, LogicalRDD, ProjectExec, QueryExecution, SparkPlan}

/**
 * Plans a query that is one join, perhaps under projections and filters, on our operator, whatever [[JoinPolicy]] says.
 */
object ForcedJoin extends AliasHelper {

  /**
   * The optimizer sees each side, the condition and the projections by themselves, so that it cannot rewrite the join.
   */
  def of(query: QueryExecution): ProjectedJoin = query.sparkSession.withActive {
    val spark = query.sparkSession
    val join = findJoin(query.analyzed)
    plan(spark, join, spark.sessionState.optimizer.execute(query.analyzed.transformDown { case `join` => anyRows(spark, join.output) }))
  }

  /** Plans a query that the optimizer has seen as a whole. */
  def of(query: QueryExecution, optimized: LogicalPlan): ProjectedJoin = query.sparkSession.withActive {
    val spark = query.sparkSession
    val join = findJoin(optimized)
    plan(spark, join, optimized.transformDown { case `join` => anyRows(spark, join.output) })
  }

  private def plan(spark: ClassicSession, join: Join, projections: LogicalPlan): ProjectedJoin = {
    val needed = join.references ++ projections.outputSet ++ AttributeSet(projections.flatMap(_.references.toSeq))
    def planned(side: LogicalPlan) = plannedAlone(spark, Project(side.output.filter(needed.contains), side))
    def operator = EvenJoinExec.over(join, optimizedAlone(spark, join.condition.get), planned(join.left), planned(join.right))
    def physical(plan: LogicalPlan): SparkPlan = plan match {
      case Project(list, child) => ProjectExec(list, physical(child))
      case Filter(condition, child) => FilterExec(condition, physical(child))
      case _: LogicalRDD => operator
      // That is what the optimizer leaves of a filter that no row can pass.
      case none: LocalRelation if none.data.isEmpty =>
        val columns = none.output.map(column => Alias(Literal.default(column.dataType), column.name)(column.exprId))
        ProjectExec(columns, FilterExec(Literal.FalseLiteral, operator))
      case other => throw new IllegalArgumentException(s"Expected only projections and filters over the join, found ${other.nodeName}")
    }
    ProjectedJoin.of(physical(projections))
  }

  /** Optimizes and plans one side, and keeps the ids of its columns. */
  def plannedAlone(spark: ClassicSession, side: LogicalPlan): SparkPlan = {
    val optimized = spark.sessionState.optimizer.execute(side)
    // The optimizer keeps the order of a plan's columns, though not always their ids.
    val columns = side.output.zip(optimized.output).map { case (column, now) =>
      if (now.exprId == column.exprId) now else Alias(now, column.name)(column.exprId)
    }
    QueryExecution.prepareExecutedPlan(spark, if (columns == optimized.output) optimized else Project(columns, optimized))
  }

  /** Optimizes an expression as a projection of rows about which nothing is known. */
  private def optimizedAlone(spark: ClassicSession, condition: Expression): Expression = {
    // The optimizer may move common subexpressions into further projections.
    def inlined(plan: LogicalPlan): Seq[Expression] = plan match {
      case Project(list, child) =>
        val below = AttributeMap(child.output.zip(inlined(child)))
        list.map(trimAliases(_).transformUp { case column: Attribute => below(column) })
      case rows => rows.output
    }
    val rows = anyRows(spark, condition.references.toSeq)
    inlined(spark.sessionState.optimizer.execute(Project(Seq(Alias(condition, "condition")()), rows))).head
  }

  private def anyRows(spark: ClassicSession, columns: Seq[Attribute]) = LogicalRDD(columns, spark.sparkContext.emptyRDD[InternalRow])(spark)

  private def findJoin(plan: LogicalPlan): Join = plan match {
    case join: Join if join.condition.nonEmpty && JoinTypes.of(join.joinType).nonEmpty => join
    case _: Project | _: Filter | _: SubqueryAlias => findJoin(plan.children.head)
    case other => throw new IllegalArgumentException(s"Expected a join with a condition, found ${other.nodeName}")
  }
}
