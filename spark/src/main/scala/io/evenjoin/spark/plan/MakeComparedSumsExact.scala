package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, AggregateFunction}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, UNION, WINDOW}
import org.apache.spark.sql.types.{ByteType, IntegerType, LongType, ShortType}
import scala.annotation.tailrec

/**
 * Finds a sum of doubles that a query with a join compares with another use of itself, and makes each use an
 * [[ExactAggregate]]. No order of fetches would be enough: uses that read other columns or groups have shuffles of their
 * own, and Spark may divide their rows among tasks in other ways.
 *
 * An exact sum has other last digits than Spark's. So of the sums that are compared with each other, all become exact, or none.
 *
 * {{{
 *   a sum must stay Spark's if it is      because
 *   a stream's                            its state is stored, and each micro-batch is optimized anew
 *   equated with a column                 that may hold a sum that Spark has computed, and has cached or written
 * }}}
 *
 * Such a sum is computed once, if [[MarkUses]] finds its uses. Otherwise they get their rows from Spark's own joins.
 */
object MakeComparedSumsExact extends Rule[LogicalPlan] {

  /** What the uses of one sum have in common, whatever the optimizer has pruned or pushed into each. The names are of tables' columns. */
  private final case class Kind(function: Class[_], arguments: Set[String], groups: Set[String])

  /** @param place the number of its operator */
  private final case class Use(id: ExprId, kind: Kind, operator: LogicalPlan, place: Int)

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (LateJoins.mayJoin(plan) && plan.containsAnyPattern(AGGREGATE, WINDOW)) new Query(plan).rewritten else plan

  /** Whether an operator of this plan has a sum that is compared with itself, and yet must stay Spark's. */
  private[plan] def keepsASum(plan: LogicalPlan): LogicalPlan => Boolean = {
    val kept = new Query(plan).kept.flatten.toSet
    node => kept.nonEmpty && node.expressions.exists(_.exists(PartialFunction.cond(_) { case sum: AggregateExpression => kept(sum.resultId) }))
  }

  private final class Query(plan: LogicalPlan) {
    private val lineage = new ColumnLineage(plan)
    import lineage._

    /** A common table that was not inlined has several uses. */
    private val uses: Seq[Use] = for {
      (node, place) <- (nodes ++ commonTables.values.flatMap(_.collectWithSubqueries { case each => each })).zipWithIndex
      sum <- node.expressions.flatMap(_.collect { case each: AggregateExpression => each })
      exact <- ExactAggregate.of(sum.aggregateFunction)
    } yield Use(sum.resultId, Kind(exact.function.getClass, columnsBehind(exact.children), columnsBehind(groupsOf(node))), node, place)

    def rewritten: LogicalPlan = {
      for (use <- uses if use.operator.isStreaming && compared.exists(_(use.id))) CheckStoredSums.tag(use.operator)
      for (sums <- comparedWithThemselves if kept.exists(_.exists(sums)))
        TagPickedRows.unlessAlike(uses.filter(use => sums(use.id)).map(_.operator).filterNot(_.isStreaming))
      val (sparks, exact) = (kept.flatten.toSet, linked.diff(kept).flatten.toSet)
      // A subquery has been optimized alone, without the comparisons that keep its sums Spark's.
      def functionOf(sum: AggregateExpression): AggregateFunction = sum.aggregateFunction match {
        case function: ExactAggregate if sparks(sum.resultId) => function.sparks
        case function if exact(sum.resultId) => ExactAggregate.of(function).getOrElse(function)
        case function => function
      }
      if (sparks.isEmpty && exact.isEmpty) plan else plan.transformUpWithSubqueries { case node =>
        node.transformExpressions { case sum: AggregateExpression => sum.copy(aggregateFunction = functionOf(sum)) } match {
          case aggregate: Aggregate => aggregate.transformExpressions(PickByPosition.besideExactSums(aggregate.aggregateExpressions))
          case other => other
        }
      }
    }

    lazy val kept: Seq[Set[ExprId]] = linked.filter(_.exists(mustStay))

    private lazy val linked: Seq[Set[ExprId]] = comparedWithThemselves.map(withPartners)

    /** For each such sum, its uses. Those of one operator get their rows in one order. */
    private lazy val comparedWithThemselves: Seq[Set[ExprId]] = {
      val twice = uses.groupBy(_.kind).filter(_._2.map(_.place).distinct.size > 1).keySet
      uses.filter(use => twice(use.kind)).groupBy(_.kind).values.toSeq.map(_.map(_.id).toSet).filter(areCompared)
    }

    @tailrec
    private def withPartners(sums: Set[ExprId]): Set[ExprId] = {
      val more = sums ++ (compared ++ comparedWithThemselves).filter(_.exists(sums)).flatten
      if (more == sums) sums else withPartners(more)
    }

    private lazy val mustStay: Set[ExprId] =
      uses.filter(_.operator.isStreaming).map(_.id).toSet ++ tests.flatMap(equated).filter(_.exists(mayBeStoredSum)).flatMap(sumsBehind)

    private def mayBeStoredSum(value: Expression): Boolean = value match {
      case cast: Cast => mayBeStoredSum(cast.child)
      case _ => !value.foldable && !Seq(ByteType, ShortType, IntegerType, LongType).contains(value.dataType) && sumsBehind(Seq(value)).isEmpty
    }

    private def equated(test: Expression): Seq[Seq[Expression]] = test match {
      case _: EqualTo | _: EqualNullSafe | _: In | _: ArrayContains => Seq(test.children)
      case among: InSubquery => among.values.zip(among.query.plan.output).map { case (value, column) => Seq(value, column) }
      case _ => Nil
    }

    private def areCompared(sums: Set[ExprId]): Boolean =
      comparisons.exists(_.count(_.exists(sums)) > 1) || groupsOverUnions.exists(_.exists(sums))

    /** The sets of sums that meet in one comparison or grouping column. */
    private lazy val compared: Seq[Set[ExprId]] = comparisons.map(_.flatten.toSet) ++ groupsOverUnions

    private lazy val tests: Seq[Expression] =
      nodes.flatMap(_.expressions).flatMap(_.collect {
        case test @ (_: BinaryComparison | _: In | _: InSubquery | _: ArrayContains | _: UserDefinedExpression) => test
      })

    /** For each comparison, the sums behind each of its columns and subqueries. */
    private lazy val comparisons: Seq[Seq[Set[ExprId]]] =
      tests.map(_.collect { case operand @ (_: Attribute | _: SubqueryExpression) => operand }.distinct)
        .filter(_.size > 1).map(_.map(operand => sumsBehind(Seq(operand))))

    private lazy val groupsOverUnions: Seq[Set[ExprId]] =
      nodes.filter(_.containsPattern(UNION)).flatMap(groupsOf).map(group => sumsBehind(Seq(group)))

    private def sumsBehind(values: Seq[Expression]): Set[ExprId] =
      behind(values).collect { case sum: AggregateExpression if ExactAggregate.of(sum.aggregateFunction).nonEmpty => sum.resultId }.toSet
  }
}
