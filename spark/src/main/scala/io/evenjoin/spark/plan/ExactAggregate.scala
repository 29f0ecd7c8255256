package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types.{DataType, DoubleType, LongType}

/**
 * A sum, an average or a moment of doubles that is exactly the same in any order of its rows. Its buffer is a few longs, the
 * states of some [[BinnedSum]]s, so Spark runs it in the same generated hash aggregate as its own function.
 *
 * @param function Spark's own, without its arguments. It makes the result from the state that [[PowerSums]] gives it.
 */
final case class ExactAggregate(function: DeclarativeAggregate, children: Seq[Expression]) extends DeclarativeAggregate {
  import ExactAggregate._

  @transient private lazy val fields = function.aggBufferAttributes.filter(function.evaluateExpression.references.contains).map(_.name)

  /** A plain sum needs none. */
  private lazy val count = Seq(long("count")).filter(_ => fields != Seq("sum"))

  /** Each product, such as xy, and the state of its sum. */
  private lazy val sums: Seq[(String, Seq[AttributeReference])] = fields.flatMap(Fields(_).products).distinct.map { product =>
    product -> Seq.tabulate(BinnedSum.width(product.length))(i => long(product + i))
  }

  override lazy val aggBufferAttributes: Seq[AttributeReference] = count ++ sums.flatMap(_._2)

  @transient override lazy val initialValues: Seq[Expression] =
    (count.map(_ => 0L) ++ sums.flatMap { case (_, state) => BinnedSum.EMPTY +: state.tail.map(_ => 0L) }).map(Literal(_))

  @transient override lazy val updateExpressions: Seq[Expression] = {
    val isSkipped = children.map(IsNull(_): Expression).reduce(Or)
    val values = children.map(Cast(_, DoubleType)).map(value => if (children.size == 1) value else If(isSkipped, NoValue, value))
    val xThenY = if (isRegression(function)) values.reverse else values
    count.map(rows => If(isSkipped, rows, Add(rows, Literal(1L)))) ++
      sums.flatMap { case (product, state) => plus(state, product.toList.map(variable => xThenY("xy".indexOf(variable.toInt)))) }
  }

  @transient override lazy val mergeExpressions: Seq[Expression] =
    count.map(rows => Add(rows, rows.right)) ++ sums.flatMap { case (_, state) => plus(state, state.map(_.right)) }

  @transient override lazy val evaluateExpression: Expression = function.evaluateExpression.transformUp { case field: Attribute =>
    val states = Fields(field.name).products.map(sums.toMap)
    def call(first: Seq[Expression]) = StaticInvoke(classOf[PowerSums], DoubleType, Fields(field.name).method, first ++ states.map(CreateArray(_)))
    if (states.isEmpty) Cast(count.head, field.dataType)
    else if (field.name == "sum") If(EqualTo(states.head.head, Literal(BinnedSum.EMPTY)), NoValue, call(Nil))
    else call(count)
  }

  override def dataType: DataType = DoubleType

  override def nullable: Boolean = true

  override def prettyName: String = "exact_" + function.prettyName

  override protected def stringArgs: Iterator[Any] = children.iterator

  override protected def withNewChildrenInternal(arguments: IndexedSeq[Expression]): ExactAggregate = copy(children = arguments)
}

object ExactAggregate {
  /** A field of Spark's state: the method of [[PowerSums]] that gives it, and the products whose sums that takes. */
  private final case class Field(method: String, products: String*)

  /** By their names in Spark. */
  private val Fields = Map(
    "count" -> Field("count"),
    "n" -> Field("count"),
    "sum" -> Field("total", "x"),
    "avg" -> Field("mean", "x"),
    "xAvg" -> Field("mean", "x"),
    "yAvg" -> Field("mean", "y"),
    "m2" -> Field("comoment", "x", "x", "xx"),
    "xMk" -> Field("comoment", "x", "x", "xx"),
    "yMk" -> Field("comoment", "y", "y", "yy"),
    "ck" -> Field("comoment", "x", "y", "xy"),
    "m3" -> Field("thirdMoment", "x", "xx", "xxx"),
    "m4" -> Field("fourthMoment", "x", "xx", "xxx", "xxxx"))

  private val NoValue = Literal(null, DoubleType)

  /** Whether the function's last digits depend on the order of its rows. */
  def addsDoubles(function: AggregateFunction): Boolean = function match {
    case _: Sum | _: Average | _: CentralMomentAgg | _: Covariance | _: PearsonCorrelation => function.dataType == DoubleType
    case _ => isRegression(function)
  }

  private[plan] def of(function: AggregateFunction): Option[ExactAggregate] = Some(function).collect {
    case exact: ExactAggregate => exact
    case sparks: DeclarativeAggregate if addsDoubles(sparks) && sparks.aggBufferAttributes.forall(field => Fields.contains(field.name)) =>
      ExactAggregate(sparks.mapChildren(_ => NoValue).asInstanceOf[DeclarativeAggregate], sparks.children)
  }

  /** Spark may evaluate what the fields have in common ahead of the call's `FILTER`, so an argument that could fail repeats that. */
  private[plan] def inPlaceOf(call: AggregateExpression): AggregateExpression = of(call.aggregateFunction).fold(call) { exact =>
    val guard = call.filter.filter(_ => !call.isDistinct && (exact ne call.aggregateFunction))
    call.copy(aggregateFunction = exact.copy(children = exact.children.map {
      case column: Attribute => column
      case value => guard.fold(value)(If(_, value, Literal(null, value.dataType)))
    }))
  }

  /** These take y first. */
  private def isRegression(function: AggregateFunction): Boolean = function.isInstanceOf[RegrSlope] || function.isInstanceOf[RegrIntercept]

  private def long(name: String) = AttributeReference(name, LongType, nullable = false)()

  private def plus(state: Seq[Expression], term: Seq[Expression]): Seq[Expression] = state.indices.map { i =>
    StaticInvoke(classOf[BinnedSum], LongType, "field", Seq(AddToBins(state.size, state ++ term), Literal(i)), returnNullable = false)
  }
}
