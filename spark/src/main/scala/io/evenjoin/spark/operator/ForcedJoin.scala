package io.evenjoin.spark.operator

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.Side
import io.evenjoin.core.result.ResultColumn
import io.evenjoin.spark.rows.Expressions
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, AttributeSet, BoundReference, NamedExpression, UnsafeProjection}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project, SubqueryAlias}
import org.apache.spark.sql.execution.QueryExecution

/**
 * Our operator for a query that is one join, whatever [[JoinPolicy]] says, and where each of the
 * query's columns comes from.
 */
final class ForcedJoin private (
    val operator: EvenJoinExec,
    val columns: java.util.List[ResultColumn],
    val coalescedKeys: java.util.Map[Integer, Integer]) {

  /** The query's rows. */
  def rows(): RDD[InternalRow] = {
    val fields = Expressions.seq(columns).map { column =>
      val ordinal = column.index + (if (column.side == Side.LEFT) 0 else operator.left.output.length)
      BoundReference(ordinal, operator.output(ordinal).dataType, nullable = true)
    }
    operator.execute().mapPartitions(_.map(UnsafeProjection.create(fields)))
  }
}

object ForcedJoin {
  def of(query: QueryExecution): ForcedJoin = query.sparkSession.withActive {
    val (join, selected) = findJoin(query.analyzed, query.analyzed.output)
    val needed = AttributeSet(selected) ++ join.references
    def pruned(side: LogicalPlan) = Project(side.output.filter(needed.contains), side)
    val node = EvenJoinNode(EvenJoinNode.typeOf(join.joinType).get, join.condition.get, pruned(join.left), pruned(join.right))

    // The optimizer keeps the order of a plan's columns, though not always their ids.
    val optimized = query.sparkSession.sessionState.optimizer.execute(node)
    val renamed = node.output.map(_.exprId).zip(optimized.output).toMap
    val EvenJoinNode(joinType, condition, left, right) = optimized.collectFirst { case found: EvenJoinNode => found }.get
    def physical(side: LogicalPlan) = QueryExecution.prepareExecutedPlan(query.sparkSession, side)
    val operator = EvenJoinExec(joinType, condition, physical(left), physical(right))
    of(operator, WrittenColumns(selected.map(column => renamed(column.exprId)), coalescedKeys = Nil))
  }

  def of(operator: EvenJoinExec, selection: WrittenColumns): ForcedJoin = {
    def index(column: Attribute) = Int.box(operator.locate(column).index)
    val coalescedKeys = selection.coalescedKeys.map { case (left, right) => index(left) -> index(right) }.toMap
    new ForcedJoin(operator, Expressions.list(selection.columns.map(operator.locate)), java.util.Map.copyOf(coalescedKeys.asJava))
  }

  @tailrec
  private def findJoin(plan: LogicalPlan, selected: Seq[Attribute]): (Join, Seq[Attribute]) = plan match {
    case join: Join if join.condition.nonEmpty && EvenJoinNode.typeOf(join.joinType).nonEmpty => (join, selected)
    case SubqueryAlias(_, child) => findJoin(child, selected)
    case Project(list, child) => findJoin(child, selected.map(column => source(list.find(_.exprId == column.exprId).get)))
    case other => throw new IllegalArgumentException(s"Expected a join with a condition, found ${other.nodeName}")
  }

  @tailrec
  private def source(column: NamedExpression): Attribute = column match {
    case plain: Attribute => plain
    case Alias(renamed: NamedExpression, _) => source(renamed)
    case other => throw new IllegalArgumentException(s"Expected a plain column, found ${other.sql}")
  }
}
