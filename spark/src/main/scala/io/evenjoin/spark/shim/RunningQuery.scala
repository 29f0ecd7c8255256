package io.evenjoin.spark.shim

import java.util.{Collections, IdentityHashMap, Optional}

import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions.{
  ApplyFunctionExpression, CallMethodViaReflection, Expression, NonSQLExpression, UserDefinedExpression}
import org.apache.spark.sql.catalyst.expressions.objects.{AssertNotNull, StaticInvoke}
import org.apache.spark.sql.catalyst.plans.logical.{
  BinaryCommand, BinaryNode, Command, CTERelationRef, LeafNode, LocalRelation, LogicalPlan, ObjectConsumer, ObjectProducer,
  OneRowRelation, Range, ScriptTransformation}
import org.apache.spark.sql.execution.{QueryExecution, SQLExecution}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}

/** What the plan of a running SQL execution says about its tasks. The public API shows a plan only once it has ended. */
final class RunningQuery private (execution: QueryExecution) {
  /** A later plan will not do. It may be waiting for one of the jobs that are being watched. */
  private val nodes = RunningQuery.nodesOf(if (execution.logical.resolved) execution.logical else execution.analyzed)

  /** Spark turns subqueries and most set operations into joins. */
  val hasJoin: Boolean = nodes.exists {
    case _: BinaryNode | _: BinaryCommand => true
    case node => node.subqueries.nonEmpty
  }

  val isStreaming: Boolean = nodes.head.isStreaming

  /** Whether it is neither a command, nor an action such as `foreach` that hands its rows to a user's code. */
  val onlyGivesRows: Boolean = !nodes.head.isInstanceOf[Command] && !nodes.head.isInstanceOf[ObjectProducer]

  /** Whether it is a command that starts jobs of its own, of which its plan says nothing. */
  val isOpaque: Boolean = nodes.exists(node => node.isInstanceOf[Command] && node.children.isEmpty)

  /** Whether it reads only files, and applies only Spark's own deterministic functions. Computing it twice has no effect. */
  val isPure: Boolean = nodes.forall(node => RunningQuery.isPure(node) && node.expressions.forall(RunningQuery.isPure))

  def mayReadCache: Boolean = !execution.sparkSession.sharedState.cacheManager.isEmpty
}

object RunningQuery {
  /** @param executionId null outside any execution */
  def of(executionId: String): Optional[RunningQuery] = Optional.ofNullable(
    Option(executionId).flatMap(id => Option(SQLExecution.getQueryExecution(id.toLong))).map(new RunningQuery(_)).orNull)

  private def nodesOf(plan: LogicalPlan): Seq[LogicalPlan] = {
    // A plan may use one subtree many times over.
    val seen = Collections.newSetFromMap(new IdentityHashMap[LogicalPlan, java.lang.Boolean])
    def below(node: LogicalPlan): Seq[LogicalPlan] = node.children ++ node.innerChildren.collect { case inner: LogicalPlan => inner }
    Iterator.iterate(Seq(plan))(_.flatMap(below).filter(seen.add)).takeWhile(_.nonEmpty).flatten.toList
  }

  private def isPure(node: LogicalPlan): Boolean = node match {
    case table: LogicalRelation => table.relation.isInstanceOf[HadoopFsRelation]
    case source: DataSourceV2Relation => source.table.isInstanceOf[FileTable] || source.table.getClass.getName.startsWith("org.apache.iceberg.")
    case _: HiveTableRelation | _: Range | _: LocalRelation | _: OneRowRelation | _: CTERelationRef => true
    case leaf: LeafNode => leaf.output.isEmpty // It only names a table.
    case _: ScriptTransformation | _: ObjectConsumer | _: ObjectProducer => false
    case _ => true
  }

  private def isPure(expression: Expression): Boolean = expression.deterministic && !expression.exists {
    case _: AssertNotNull => false
    case call: StaticInvoke => !call.staticObject.getName.startsWith("org.apache.spark.")
    case _: UserDefinedExpression | _: NonSQLExpression | _: CallMethodViaReflection | _: ApplyFunctionExpression => true
    case _ => false
  }
}
