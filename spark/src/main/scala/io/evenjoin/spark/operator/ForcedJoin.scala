package io.evenjoin.spark.operator

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.Side
import io.evenjoin.core.result.ResultColumn
import io.evenjoin.spark.rows.Expressions
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project, SubqueryAlias}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{LogicalRDD, QueryExecution, SparkPlan}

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

object ForcedJoin extends AliasHelper {

  /** The optimizer sees each side and the condition by itself, so that it cannot rewrite the join. */
  def of(query: QueryExecution): ForcedJoin = query.sparkSession.withActive {
    val (join, selected) = findJoin(query.analyzed, query.analyzed.output)
    val needed = AttributeSet(selected) ++ join.references
    def planned(side: LogicalPlan) = plannedAlone(query.sparkSession, Project(side.output.filter(needed.contains), side))
    val condition = optimizedAlone(query.sparkSession, join.condition.get)
    val operator = EvenJoinExec(JoinTypes.of(join.joinType).get, condition, planned(join.left), planned(join.right))
    of(operator, WrittenColumns(selected, coalescedKeys = Nil))
  }

  def of(operator: EvenJoinExec, selection: WrittenColumns): ForcedJoin = {
    def index(column: Attribute) = Int.box(operator.locate(column).index)
    val coalescedKeys = selection.coalescedKeys.map { case (left, right) => index(left) -> index(right) }.toMap
    new ForcedJoin(operator, Expressions.list(selection.columns.map(operator.locate)), java.util.Map.copyOf(coalescedKeys.asJava))
  }

  private def plannedAlone(spark: SparkSession, side: LogicalPlan): SparkPlan = {
    val optimized = spark.sessionState.optimizer.execute(side)
    // The optimizer keeps the order of a plan's columns, though not always their ids.
    val columns = side.output.zip(optimized.output).map { case (column, now) =>
      if (now.exprId == column.exprId) now else Alias(now, column.name)(column.exprId)
    }
    QueryExecution.prepareExecutedPlan(spark, if (columns == optimized.output) optimized else Project(columns, optimized))
  }

  /** Optimizes an expression as a projection of rows about which nothing is known. */
  private def optimizedAlone(spark: SparkSession, condition: Expression): Expression = {
    // The optimizer may move common subexpressions into further projections.
    def inlined(plan: LogicalPlan): Seq[Expression] = plan match {
      case Project(list, child) =>
        val below = AttributeMap(child.output.zip(inlined(child)))
        list.map(trimAliases(_).transformUp { case column: Attribute => below(column) })
      case rows => rows.output
    }
    val rows = LogicalRDD(condition.references.toSeq, spark.sparkContext.emptyRDD[InternalRow])(spark)
    inlined(spark.sessionState.optimizer.execute(Project(Seq(Alias(condition, "condition")()), rows))).head
  }

  @tailrec
  private def findJoin(plan: LogicalPlan, selected: Seq[Attribute]): (Join, Seq[Attribute]) = plan match {
    case join: Join if join.condition.nonEmpty && JoinTypes.of(join.joinType).nonEmpty => (join, selected)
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
