package io.evenjoin.spark.statement

import scala.annotation.tailrec
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}

/**
 * Describes an analysed plan by the columns that it uses. Projections are left out, and a column is described where it is first
 * used, by how it is computed. So it does not matter which other columns a table has, or in which order Spark passes them on.
 *
 * {{{
 *   Project [a + 1 AS c]
 *     Filter (b > 0)                Filter (column b of table 0 > 0), over table 0 = t
 *       Project [z, b, a]           c = column a of table 0 + 1
 *         t [a, b, z]
 * }}}
 *
 * An operator that may take its input by position, such as a union, uses all its input's columns. An instance serves one digest.
 */
private final class UsedColumns(query: LogicalPlan) {
  private lazy val nodes = query.collectWithSubqueries { case node => node }

  /**
   * An id may be defined more than once, as in two branches of a union. Each definition has the number of the operator below it,
   * since a value differs above and below an outer join.
   */
  private lazy val computed: Map[ExprId, Seq[(Int, Expression)]] = {
    val numbers = nodes.scanLeft(0) {
      case (number, _: Project | _: SubqueryAlias | _: View) => number
      case (number, _) => number + 1
    }
    val aliases = nodes.zip(numbers).collect { case (project: Project, number) =>
      project.projectList.collect { case alias: Alias => alias.exprId -> (number -> alias.child) }
    }
    byId(aliases.flatten)
  }

  /** Such a column may hold more than its definition says: those of a union have the ids of its first branch. */
  private lazy val byPosition: Set[ExprId] = nodes.filterNot(takesColumnsByName).flatMap(_.output).map(_.exprId).toSet

  private lazy val stored: Map[ExprId, Seq[Any]] = {
    val columns = for {
      (leaf, number) <- nodes.filter(_.children.isEmpty).zipWithIndex
      (column, position) <- leaf.output.zipWithIndex
    } yield column.exprId -> Seq[Any](number, column.name, column.dataType, column.metadata, if (isReadByName(leaf)) -1 else position)
    byId(columns)
  }

  private val described = mutable.Set.empty[ExprId]

  /** The query's columns in the order of these names, without those that are always null. */
  def written(names: Seq[String]): Seq[(String, Attribute)] = names.zip(query.output).filterNot(column => isNull(column._2)).sortBy(_._1)

  /** The stand-ins for a [[StatementDigest]], given those for tables and functions. */
  def over(others: PartialFunction[Any, Any]): PartialFunction[Any, Any] = {
    val columns: PartialFunction[Any, Any] = {
      case project: Project => project.child
      case named: CTERelationDef => (others(named), named.output)
      case column: AttributeReference => origin(column) match {
        case first if described.add(first.exprId) => (first.exprId, computed.get(first.exprId), stored.get(first.exprId))
        case again => again.exprId
      }
      case subquery: SubqueryExpression if StatementDigest.isKnown(subquery.getClass) => (fieldsOf(subquery), subquery.plan.output)
    }
    columns.orElse(others).orElse {
      case node: LogicalPlan if node.children.nonEmpty && StatementDigest.isKnown(node.getClass) && !takesColumnsByName(node) =>
        (fieldsOf(node), node.children.map(_.output))
    }
  }

  /** The column of which this one is only another name. */
  @tailrec private def origin(column: AttributeReference): AttributeReference = computed.get(column.exprId) match {
    case Some(Seq((_, renamed: AttributeReference))) if renamed.exprId != column.exprId && !byPosition(column.exprId) => origin(renamed)
    case _ => column
  }

  private def isNull(value: Expression): Boolean = value match {
    case Literal(constant, _) => constant == null
    case cast: Cast => isNull(cast.child)
    case column: Attribute =>
      !byPosition(column.exprId) &&
        computed.get(column.exprId).exists(_.forall { case (_, other) => !other.references.contains(column) && isNull(other) })
    case _ => false
  }

  private def byId[T](found: Seq[(ExprId, T)]): Map[ExprId, Seq[T]] = found.groupBy(_._1).map { case (id, all) => id -> all.map(_._2) }

  private def fieldsOf(node: Product): Any = (node.getClass.getName, node.productIterator.toList)

  private def takesColumnsByName(node: LogicalPlan): Boolean = node match {
    case _: Project | _: Filter | _: Join | _: Aggregate | _: Window | _: Generate | _: Sort | _: GlobalLimit | _: LocalLimit => true
    case _: SubqueryAlias | _: View | _: WithCTE | _: ResolvedHint | _: RepartitionOperation | _: RebalancePartitions => true
    case _ => false
  }

  private def isReadByName(leaf: LogicalPlan): Boolean = Some(leaf).collect { case table: LogicalRelation => table.relation }.exists {
    case files: HadoopFsRelation => Set("Parquet", "ORC", "JSON")(files.fileFormat.toString)
    case _ => false
  }
}
