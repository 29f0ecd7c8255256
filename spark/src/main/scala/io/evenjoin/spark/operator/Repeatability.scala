package io.evenjoin.spark.operator

import io.evenjoin.spark.shim.{CatalystRules, Determinism}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.types.{DoubleType, FloatType}

/** An operator or aggregate function of ours whose result does not depend on the order of its input. */
trait OrderInsensitive

/**
 * Tells whether a side of a join has the same rows, in any order, each time that Spark computes it.
 *
 * After a lost executor, some tiles of a hot key have been joined with the first computation's rows, and the others would
 * be joined with the second's. Our write notices a difference and starts over. But rows that we have handed to Spark's
 * operators cannot be taken back, so there we may take only sides that cannot differ.
 *
 * {{{
 *   SELECT rand(7) FROM files                    repeatable: a seed, and rows in a fixed order
 *   SELECT DISTINCT * FROM files                 repeatable: the same rows in another order, which RowOrder mends
 *   SELECT k, sum(real) FROM files GROUP BY k    may round otherwise, which does no harm unless the condition reads the sum
 *   SELECT k, first(v) FROM files GROUP BY k     may differ: another row may come first
 * }}}
 */
object Repeatability extends AliasHelper {

  /** The part of a join's sides that may give other rows when it runs again, if there is one. Rounded sums do not count. */
  def unrepeatablePart(sides: Seq[LogicalPlan], condition: Expression): Option[String] = {
    val tolerated = AttributeSet(roundedSums(sides, condition))
    val rest = sides.map(withoutStage).map {
      case side: Aggregate => side.copy(aggregateExpressions = side.aggregateExpressions.filterNot(tolerated.contains))
      case side => side
    }
    rest.flatMap(unrepeatablePart).headOption
  }

  /**
   * The sums and averages of floating-point numbers that may round otherwise in a rerun and yet do no harm. The condition
   * does not read them, and the groups tell the side's rows apart without them, so each row still goes where it went before.
   */
  def roundedSums(sides: Seq[LogicalPlan], condition: Expression): Seq[Attribute] = sides.map(withoutStage).flatMap {
    case side: Aggregate if side.groupingExpressions.forall(isOutputOf(side)) =>
      side.aggregateExpressions
        .collect { case sum @ Alias(call: AggregateExpression, _) if isFloatingSum(call.aggregateFunction) => sum.toAttribute }
        .filterNot(condition.references.contains)
    case _ => Nil
  }

  private def isOutputOf(aggregate: Aggregate)(group: Expression): Boolean =
    aggregate.aggregateExpressions.exists(column => trimAliases(column).semanticEquals(group))

  private def isFloatingSum(function: Expression): Boolean =
    (function.isInstanceOf[Sum] || function.isInstanceOf[Average]) &&
      function.children.exists(term => term.dataType == DoubleType || term.dataType == FloatType)

  /** Adaptive execution replaces a part of the plan that has begun to run. */
  private def withoutStage(plan: LogicalPlan): LogicalPlan = plan match {
    case stage: LogicalQueryStage => withoutStage(stage.logicalPlan)
    case _ => plan
  }

  private def unrepeatablePart(plan: LogicalPlan): Option[String] = plan match {
    case stage: LogicalQueryStage => unrepeatablePart(stage.logicalPlan)
    case cached: InMemoryRelation => unrepeatablePart(CatalystRules.cachedPlan(cached))
    case rdd: LogicalRDD => Option.unless(Determinism.keepsRows(rdd.rdd))("its RDD")
    case _ =>
      val ordered = isOrdered(plan)
      plan.expressions.flatMap(randomPart(_, ordered)).headOption
        .orElse(if (ordered) None else orderSensitivePart(plan))
        .orElse(plan.children.flatMap(unrepeatablePart).headOption)
  }

  /** Whether each partition's rows come in the same order each time. */
  private def isOrdered(plan: LogicalPlan): Boolean = plan match {
    case stage: LogicalQueryStage => isOrdered(stage.logicalPlan)
    case cached: InMemoryRelation => isOrdered(CatalystRules.cachedPlan(cached))
    case rdd: LogicalRDD => Determinism.keepsOrder(rdd.rdd)
    case _ => keepsPartitions(plan) && plan.children.forall(isOrdered)
  }

  private def keepsPartitions(plan: LogicalPlan): Boolean = plan match {
    case _: Sample | _: MapPartitions | _: LocalLimit => true
    case _ => worksRowByRow(plan)
  }

  private def worksRowByRow(plan: LogicalPlan): Boolean = plan match {
    case _: LeafNode | _: Project | _: Filter | _: Generate | _: Expand | _: Union | _: BaseEvalPython => true
    case _: SerializeFromObject | _: DeserializeToObject | _: MapElements | _: TypedFilter => true
    case _: SubqueryAlias | _: View | _: ResolvedHint | _: WithCTE | _: CTERelationDef => true
    case _ => false
  }

  /** A seeded function, or a row's number, repeats itself if the rows keep their order. */
  private def randomPart(expression: Expression, ordered: Boolean): Option[String] = {
    val rest = expression.transformUp {
      case known @ (_: SparkPartitionID | _: InputFileName) => Literal.default(known.dataType)
      case seeded @ (_: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID) if ordered => Literal.default(seeded.dataType)
    }
    rest.find(part => !part.deterministic && part.children.forall(_.deterministic)).map(_.prettyName)
  }

  private def orderSensitivePart(plan: LogicalPlan): Option[String] = plan match {
    case _: Aggregate | _: Window => plan.expressions.flatMap(_.find(isOrderSensitive)).headOption.map(_.prettyName)
    case limit: WindowGroupLimit => limit.rankLikeFunction.find(isOrderSensitive).map(_.prettyName)
    case _: Join | _: Sort | _: RepartitionOperation | _: RebalancePartitions | _: OrderInsensitive => None
    case _ => Option.unless(worksRowByRow(plan))(plan.nodeName)
  }

  private def isOrderSensitive(expression: Expression): Boolean = expression match {
    case _: Count | _: Min | _: Max | _: BitAggregate | _: HyperLogLogPlusPlus | _: Percentile | _: OrderInsensitive => false
    case _: Sum | _: Average => isFloatingSum(expression)
    case _: RankLike | _: CumeDist => false
    case _: AggregateFunction | _: WindowFunction => true
    // Rows that tie in a window's order may swap places, and so enter each other's frames.
    case WindowExpression(function, WindowSpecDefinition(_, _, frame: SpecifiedWindowFrame)) =>
      frame.frameType == RowFrame && !frame.isUnbounded && !function.isInstanceOf[RankLike]
    case _ => false
  }
}
