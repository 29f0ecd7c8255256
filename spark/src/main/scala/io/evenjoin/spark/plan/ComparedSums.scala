package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, UNION, WINDOW}
import org.apache.spark.sql.types.DoubleType

/**
 * Finds a sum of doubles that a query with a join compares with another use of itself. Its last digits depend on the order of
 * its rows, so uses that are computed apart may differ.
 *
 * Such a sum is computed once, if [[MarkUses]] finds its uses. Otherwise they get their rows from Spark's own joins, and so are
 * equal wherever they are in stock Spark.
 */
object ComparedSums extends Rule[LogicalPlan] {

  /** What the uses of one sum have in common, whatever the optimizer has pruned or pushed into each. The names are of tables' columns. */
  private final case class Kind(function: Class[_], arguments: Set[String], groups: Set[String])

  /** @param place the number of its operator */
  private final case class Use(id: ExprId, kind: Kind, operator: LogicalPlan, place: Int)

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (LateJoins.mayJoin(plan) && plan.containsAnyPattern(AGGREGATE, WINDOW)) new Query(plan).tag()
    plan
  }

  /** Whether the function's last digits depend on the order of its rows. */
  def addsDoubles(function: AggregateFunction): Boolean = function match {
    case _: Sum | _: Average | _: CentralMomentAgg | _: Covariance | _: PearsonCorrelation =>
      function.dataType == DoubleType
    case _ => function.isInstanceOf[RegrSlope] || function.isInstanceOf[RegrIntercept]
  }

  /** Whether an operator of this plan has a sum that is compared with itself. */
  private[plan] def hasOne(plan: LogicalPlan): LogicalPlan => Boolean = {
    val sums = new Query(plan).comparedWithThemselves.flatten.toSet
    node =>
      sums.nonEmpty && node.expressions.exists(_.exists(PartialFunction.cond(_) { case sum: AggregateExpression =>
        sums(sum.resultId)
      }))
  }

  private final class Query(plan: LogicalPlan) {
    private val lineage = new ColumnLineage(plan)
    import lineage._

    /** A common table that was not inlined has several uses. */
    private val uses: Seq[Use] = for {
      (node, place) <-
        (nodes ++ commonTables.values.flatMap(_.collectWithSubqueries { case each => each })).zipWithIndex
      sum <- node.expressions.flatMap(_.collect { case each: AggregateExpression => each })
      function = sum.aggregateFunction if addsDoubles(function)
    } yield Use(
      sum.resultId,
      Kind(function.getClass, columnsBehind(function.children), columnsBehind(groupsOf(node))),
      node,
      place
    )

    def tag(): Unit = {
      for (use <- uses if use.operator.isStreaming && compared.exists(_(use.id))) CheckStoredSums.tag(use.operator)
      for (sums <- comparedWithThemselves)
        TagPickedRows.unlessAlike(uses.filter(use => sums(use.id)).map(_.operator).filterNot(_.isStreaming))
    }

    /** For each such sum, its uses. Those of one operator get their rows in one order. */
    lazy val comparedWithThemselves: Seq[Set[ExprId]] = {
      val twice = uses.groupBy(_.kind).filter(_._2.map(_.place).distinct.size > 1).keySet
      uses.filter(use => twice(use.kind)).groupBy(_.kind).values.toSeq.map(_.map(_.id).toSet).filter(areCompared)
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
        .filter(_.size > 1).map(_.map(operand => sumsBehind(Seq(operand)))) ++
        nodes.collect { case sides: SetOperation => sides.children.map(_.output).transpose }.flatten.map(_.map(column =>
          sumsBehind(Seq(column))
        ))

    private lazy val groupsOverUnions: Seq[Set[ExprId]] =
      nodes.filter(_.containsPattern(UNION)).flatMap {
        case distinct: Distinct => distinct.output
        case distinct: Deduplicate => distinct.keys
        case node => groupsOf(node)
      }.map(group => sumsBehind(Seq(group)))

    private def sumsBehind(values: Seq[Expression]): Set[ExprId] =
      behind(values).collect {
        case sum: AggregateExpression if addsDoubles(sum.aggregateFunction) => sum.resultId
      }.toSet
  }
}
