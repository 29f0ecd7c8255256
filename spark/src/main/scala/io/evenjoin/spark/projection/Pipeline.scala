package io.evenjoin.spark.projection

import scala.collection.compat._
import scala.collection.mutable

import io.evenjoin.core.spec.JoinType
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight, BuildSide}
import org.apache.spark.sql.catalyst.plans
import org.apache.spark.sql.execution.python.EvalPythonExec
import org.apache.spark.sql.execution.{FilterExec, GenerateExec, ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.joins.{BroadcastHashJoinExec, HashJoin}
import org.apache.spark.sql.execution.metric.SQLMetric

/**
 * Spark's projections, filters, generators, Python UDFs and broadcast hash joins as a list of operations, in the order in which
 * Spark's generated code would run them. That order decides which rows an expression sees, and so which errors are
 * raised.
 *
 * @param output the result's columns
 */
private[spark] final case class Pipeline(operations: Seq[Pipeline.Operation], output: Seq[Expression]) {

  /** All that it evaluates. A column that it only hands on is not among that. */
  def evaluated: Seq[Expression] = output.filterNot(_.isInstanceOf[Attribute]) ++ operations.flatMap {
    case Pipeline.Define(column) => Seq(column.child)
    case Pipeline.Keep(conjunct) => Seq(conjunct)
    case lookup: Pipeline.LookUp => lookup.keys :+ lookup.condition
    case generate: Pipeline.Generate => generate.generator.children
    case python: Pipeline.CallPython => python.udfs
    case _: Pipeline.Count => Nil
  }
}

private[spark] object Pipeline extends PredicateHelper {
  sealed trait Operation

  /** Names a value that is used several times, or is not deterministic. */
  final case class Define(column: Alias) extends Operation

  final case class Keep(conjunct: Expression) extends Operation

  /** @param columns those of the table that are used */
  final case class LookUp(joinType: JoinType, keys: Seq[Expression], condition: Expression, table: SparkPlan, columns: Seq[Attribute])
      extends Operation

  /** @param udfs with their arguments in terms of the lowest node's columns */
  final case class CallPython(operator: EvalPythonExec, udfs: Seq[PythonUDF]) extends Operation

  /** @param kept the earlier columns that it hands on */
  final case class Generate(generator: Generator, outer: Boolean, columns: Seq[Attribute], kept: Seq[Expression]) extends Operation

  final case class Count(rows: SQLMetric) extends Operation

  /**
   * @param nodes those operators, the lowest first
   * @param simplify is applied to each expression, once that is in terms of the columns that the lowest node reads
   */
  def of(nodes: Seq[SparkPlan], output: Seq[Attribute], simplify: Expression => Expression): Pipeline = {
    val uses = (nodes.flatMap(evaluatedBy) ++ output)
      .flatMap(_.collect { case column: Attribute => column.exprId })
      .groupMapReduce(identity)(_ => 1)(_ + _)
    val inlined = mutable.Map.empty[ExprId, Expression]
    def resolved(expression: Expression) =
      simplify(expression.transformUp { case column: Attribute => inlined.getOrElse(column.exprId, column) })

    // Like Spark, evaluate a value with a single use only there. That may be in a branch which guards against errors.
    def define(column: Alias): Option[Operation] = resolved(column.child) match {
      case value if value.isInstanceOf[Attribute] || value.isInstanceOf[Literal] ||
          (value.deterministic && uses.get(column.exprId).contains(1)) =>
        inlined(column.exprId) = value
        None
      case value => Some(Define(Alias(value, column.name)(column.exprId)))
    }
    val operations = nodes.flatMap {
      case project: ProjectExec => project.projectList.collect { case column: Alias => column }.flatMap(define)
      case filter: FilterExec => conjuncts(filter).map(conjunct => Keep(resolved(conjunct))) :+ count(filter)
      case node: GenerateExec =>
        val generator = node.generator.mapChildren(resolved).asInstanceOf[Generator]
        Seq(Generate(generator, node.outer, node.generatorOutput, node.requiredChildOutput.map(resolved)), count(node))
      case python: EvalPythonExec => Seq(CallPython(python, python.udfs.map(resolved(_).asInstanceOf[PythonUDF])))
      case join: BroadcastHashJoinExec =>
        val (keys, table) = if (join.buildSide == BuildRight) (join.leftKeys, join.right) else (join.rightKeys, join.left)
        val used = table.output.filter(column => join.outputSet.contains(column) && uses.contains(column.exprId))
        val condition = resolved(join.condition.getOrElse(Literal.TrueLiteral))
        val joinType = lookupType(join.joinType, join.buildSide).get
        Seq(LookUp(joinType, HashJoin.rewriteKeyExpr(keys).map(resolved), condition, table, used), count(join))
    }
    Pipeline(operations, output.map(resolved))
  }

  /** The type of a broadcast join as a lookup, whose table is on the right. None if a lookup cannot do its work. */
  def lookupType(joinType: plans.JoinType, built: BuildSide): Option[JoinType] = Some((joinType, built)).collect {
    case (_: plans.InnerLike, _) => JoinType.INNER
    case (plans.LeftOuter, BuildRight) | (plans.RightOuter, BuildLeft) => JoinType.LEFT
    case (plans.LeftSemi, BuildRight) => JoinType.SEMI
    case (plans.LeftAnti, BuildRight) => JoinType.ANTI
  }

  private def evaluatedBy(node: SparkPlan): Seq[Expression] = node match {
    case project: ProjectExec => project.projectList.filterNot(_.isInstanceOf[Attribute])
    case join: BroadcastHashJoinExec => (if (join.buildSide == BuildRight) join.leftKeys else join.rightKeys) ++ join.condition
    case other => other.expressions
  }

  /** Spark tests a column for null before any conjunct reads it, and tests other expressions for null last. */
  private def conjuncts(filter: FilterExec): Seq[Expression] = splitConjunctivePredicates(filter.condition).sortBy {
    case IsNotNull(_: Attribute) => 0
    case IsNotNull(value) if isNullIntolerant(value) => 2
    case _ => 1
  }

  private def count(node: SparkPlan) = Count(node.metrics("numOutputRows"))
}
