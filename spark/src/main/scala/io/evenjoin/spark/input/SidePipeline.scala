package io.evenjoin.spark.input

import scala.annotation.tailrec
import scala.collection.compat._

import io.evenjoin.spark.projection.{Pipeline, ScanProjection}
import io.evenjoin.spark.rows.{Expressions, Infallible, NullOnError}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.execution._
import org.apache.spark.sql.types.{BinaryType, StringType}

/**
 * The filters and projections at the top of a side, which we can evaluate on batches of the operator under them.
 *
 * @param conjuncts in the order in which they are evaluated
 * @param values the side's columns, in terms of the source's
 */
private final case class SidePipeline(source: SparkPlan, nodes: Seq[SparkPlan], conjuncts: Seq[Expression], values: AttributeMap[Expression]) {

  /** Whether it has the source's rows, and only columns of the source. */
  def isPlain: Boolean = conjuncts.isEmpty && values.values.forall(_.isInstanceOf[Attribute])

  /** Whether it hashes, parses, formats or searches text. That takes many times as long as reading the row. */
  def computesText: Boolean = (conjuncts ++ values.values).exists(_.exists {
    case _: ExtractValue | _: ConditionalExpression => false
    case _: StringRegexExpression | _: JsonToStructs => true
    case value => value.children.nonEmpty && (value.dataType.isInstanceOf[StringType] || value.dataType == BinaryType)
  })

  def awaitSubqueries(): Unit = nodes.flatMap(_.expressions).foreach(Subqueries.await)

  /** The filter and projection that turn the source's batches into these columns of the side. */
  def projection(columns: Seq[Attribute]): ScanProjection = {
    val wanted = columns.map(values)
    val stored = (wanted ++ conjuncts).flatMap(_.references.toSeq).distinctBy(_.exprId)
    // Like Spark's filter, and unlike AND, this stops at a conjunct that is null.
    val condition = conjuncts.foldRight[Expression](Literal.TrueLiteral)(If(_, _, Literal.FalseLiteral))
    new ScanProjection(Expressions.list(stored), condition, Expressions.list(wanted))
  }

  /** The source's own column behind one that may have been renamed. A computed one stays as it is. */
  def origin(column: Attribute): Attribute = Some(values(column)).collect { case plain: Attribute => plain }.getOrElse(column)
}

private object SidePipeline {

  /**
   * A scan may run several times, so a UDF or a random function stays with Spark, which computes the side once.
   *
   * @param droppedIfNull keys whose null rows the join drops by itself
   */
  def of(side: SparkPlan, droppedIfNull: Seq[Expression])(isSource: SparkPlan => Boolean): Option[SidePipeline] = for {
    (source, nodes) <- Some(sourceUnder(side, Nil))
    if isSource(source) && nodes.flatMap(_.expressions).forall(each => each.deterministic && !Expressions.callsUdf(each))
    pipeline = Pipeline.of(nodes, side.output, identity)
    if !pipeline.operations.exists(_.isInstanceOf[Pipeline.Define])
  } yield {
    val values = AttributeMap(side.output.zip(pipeline.output))
    val conjuncts = pipeline.operations.collect { case Pipeline.Keep(conjunct) => conjunct }
    val keysOfSource = droppedIfNull.flatMap(nullIfAnyIs).map(_.transformUp { case column: Attribute => values(column) })
    val implied = ExpressionSet(keysOfSource.map(IsNotNull(_)))
    val needless = conjuncts.forall(implied.contains) && pipeline.output.forall(Infallible(_))
    // Spark's reader skips pages by the conjuncts that cannot fail, so those go first: the others must not see more
    // rows than in Spark.
    SidePipeline(source, nodes, if (needless) Nil else conjuncts.sortBy(!Infallible(_)), values)
  }

  /** The value, and those under its casts and ranks. */
  private def nullIfAnyIs(value: Expression): Seq[Expression] = value match {
    case _: Cast | _: NullOnError => value +: nullIfAnyIs(value.children.head)
    case call: StaticInvoke if call.propagateNull => value +: call.arguments.flatMap(nullIfAnyIs)
    case _ => Seq(value)
  }

  @tailrec
  private def sourceUnder(plan: SparkPlan, above: List[SparkPlan]): (SparkPlan, Seq[SparkPlan]) = plan match {
    case _: WholeStageCodegenExec | _: InputAdapter | _: ColumnarToRowExec => sourceUnder(plan.children.head, above)
    case _: ProjectExec | _: FilterExec => sourceUnder(plan.children.head, plan :: above)
    case source => (source, above)
  }
}
