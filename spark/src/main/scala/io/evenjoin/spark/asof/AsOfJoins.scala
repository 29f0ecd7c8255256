package io.evenjoin.spark.asof

import io.evenjoin.spark.band.AsOf
import io.evenjoin.spark.evidence.TableSamples
import io.evenjoin.spark.operator.{ColumnarOutput, EvenJoinExec, OncePerGroup}
import io.evenjoin.spark.plan.{Demand, JoinPolicy, TagSharedSides}
import io.evenjoin.spark.rows.{Expressions, Infallible}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SparkPlan, SparkStrategy}
import org.apache.spark.sql.types.{DoubleType, FloatType, IntegerType, LongType, StringType}

/**
 * Plans the as-of joins that feed Spark's operators, and tells our write which queries are as-of joins and nothing
 * more.
 */
object AsOfJoins extends SparkStrategy {
  private val MaxTriedColumns = 3

  /** A join that has been taken, and is planned anew after a loss. To Spark its marker would be a plain inequality. */
  private final case class Taken(reason: String, child: LogicalPlan) extends UnaryNode {
    override def output: Seq[Attribute] = child.output

    override protected def withNewChildInternal(newChild: LogicalPlan): Taken = copy(child = newChild)
  }

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case Taken(reason, join: Join) => Seq(operator(join, reason))
    case node: PartialFirstRows =>
      val fused = for (found <- NearestJoin.of(node); reason <- JoinPolicy.underSparksOperators(found.join).toOption)
        yield found.projections.foldLeft(operator(found.join, reason))((child, list) => ProjectExec(list, child))
      Seq(fused.getOrElse(planLater(node.child)))
    case _: Filter | _: Aggregate | _: AsOfJoin =>
      asWritten(plan).orElse {
        for (join <- SparksAsOfJoin.of(plan); reason <- SparksAsOfJoin.reasonToTake(plan, join)) yield operator(join, reason)
      }.toSeq
    case _ => Nil
  }

  /** The plan that our write would have, if a value such as `rand(42)` must come out as it does there. */
  private def asWritten(query: LogicalPlan): Option[SparkPlan] = {
    def physical(marked: LogicalPlan): Option[SparkPlan] = marked match {
      case Project(list, child) => physical(child).map(ProjectExec(list, _))
      case Filter(condition, child) => physical(child).map(FilterExec(condition, _))
      case join: Join => JoinPolicy.underOurWrite(join).toOption.map(_ => operator(join, JoinPolicy.AsWritten))
      case _ => None
    }
    if (Demand.RepeatableValues.isOn(query) || Demand.drawsRepeatableValues(query)) unapply(query).flatMap(physical) else None
  }

  /**
   * Matches a query that is an as-of join, and gives the same query over a `Join` with an `AsOf` marker. The result
   * must not be optimized again.
   */
  def unapply(query: LogicalPlan): Option[LogicalPlan] = SparksAsOfJoin.of(query).orElse {
    for {
      first <- FirstRows.of(query)
      node <- partialIn(first.input)
      found <- NearestJoin.of(node.copy(first.groups, first.order))
      if found.groups.nonEmpty && found.groups.forall(isComparedByBits) && found.join.children.forall(isFiles)
      ids <- likelyIds(found)
    } yield {
      val join = found.join.copy(condition = found.join.condition.map(And(_, OncePerGroup(ids, found.groups, found.order))))
      val projected = found.projections.foldLeft[LogicalPlan](join)((child, list) => Project(list, child))
      withoutNullTests(first.ofFirstRows(projected), found)
    }
  }

  /**
   * Removes the null test that `max_by` leaves: `IF(time IS NULL, NULL, value)`. A partner's time is never null, and in
   * a padded row the value is null anyway.
   */
  private def withoutNullTests(result: LogicalPlan, found: NearestJoin): LogicalPlan = result.transformExpressions {
    case If(IsNull(time: Attribute), Literal(null, _), value: Attribute)
        if time.semanticEquals(found.order.head.child) && value.nullable &&
          Seq(time, value).forall(found.join.right.outputSet.contains) => value
  }

  private def operator(join: Join, reason: String): SparkPlan = {
    val planned = EvenJoinExec.of(join, reason)
    if (!TagSharedSides.isKnownToShareRows(join)) planned.setTagValue(EvenJoinExec.Anew, Taken(reason, join))
    ColumnarOutput.allowFor(planned)
  }

  private def partialIn(input: LogicalPlan): Option[PartialFirstRows] = input match {
    case node: PartialFirstRows => Some(node)
    // Spark's own limit on the window above, which drops no first row.
    case limit: WindowGroupLimit => partialIn(limit.child)
    // The optimizer may prune the columns that only our node reads.
    case Project(list, node: PartialFirstRows) if list.forall(_.isInstanceOf[Attribute]) => Some(node)
    case _ => None
  }

  /**
   * Grouping columns that are likely to be unique, since a sample shows no repeat: one of the first few, or else all
   * together.
   */
  private def likelyIds(found: NearestJoin): Option[Seq[Expression]] = {
    val columns = found.groups.filter(group => Seq(IntegerType, LongType, StringType).contains(group.dataType))
    (columns.take(MaxTriedColumns).map(Seq(_)) :+ found.groups).find(TableSamples.showsNoRepeat(found.join.left, _))
  }

  private def isComparedByBits(group: Expression): Boolean =
    Infallible(group) && AsOf.canOrder(group.dataType) && group.dataType != FloatType && group.dataType != DoubleType

  /** Whether the side gives the same rows, and has no effects, however often it is read. */
  private def isFiles(side: LogicalPlan): Boolean = side match {
    case table: LogicalRelation => table.relation.isInstanceOf[HadoopFsRelation]
    case _: Project | _: Filter =>
      side.expressions.forall(each => each.deterministic && !Expressions.callsUdf(each)) && isFiles(side.children.head)
    case _ => false
  }
}
