package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.DeclarativeAggregate
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode, FalseLiteral}
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types.{BinaryType, DataType, LongType, ObjectType}

/**
 * The partial result of an [[ExactAggregate]] for rows whose values have the same units. Its buffer is a count and the states
 * of some [[FixedPointSum]]s.
 *
 * @param children x, and y if there is one, as doubles. Both are null if one is.
 */
private[plan] final case class FixedPointSums(lastSum: Int, children: Seq[Expression]) extends DeclarativeAggregate {
  private lazy val count = long("count")

  /** Each product, such as xy, and the state of its sum. */
  private lazy val sums: Seq[(String, Seq[AttributeReference])] = (0 to lastSum).map(PowerSums.PRODUCTS.get).map { product =>
    val width = if (children.size == 1 && product.contains("y")) 0 else FixedPointSum.width(product.length)
    product -> Seq.tabulate(width)(i => long(product + i))
  }

  override lazy val aggBufferAttributes: Seq[AttributeReference] = count +: sums.flatMap(_._2)

  @transient override lazy val initialValues: Seq[Expression] = aggBufferAttributes.map(_ => Literal(0L))

  @transient override lazy val updateExpressions: Seq[Expression] = If(IsNull(children.head), count, Add(count, Literal(1L))) +:
    sums.flatMap { case (product, state) => plus(state, product.toList.map(variable => children(variable - 'x'))) }

  @transient override lazy val mergeExpressions: Seq[Expression] =
    Add(count, count.right) +: sums.flatMap { case (_, state) => plus(state, state.map(_.right)) }

  /** No final aggregate has this function, but Spark asks for a result all the same. */
  @transient override lazy val evaluateExpression: Expression = count

  /** The buffer of the [[ExactAggregate]], from what the partial aggregate puts out. */
  def asExact(units: Seq[Expression]): Expression = {
    val states = sums.map { case (_, state) => CreateArray(if (state.isEmpty) Seq(Literal(0L)) else state.map(_.right)) }
    StaticInvoke(classOf[PowerSums], BinaryType, "ofFixedPoint", count.right +: units.padTo(2, Literal(0.0)) :+ CreateArray(states))
  }

  override def dataType: DataType = LongType

  override def nullable: Boolean = false

  override def prettyName: String = "fixed_point_sums"

  override protected def stringArgs: Iterator[Any] = children.iterator

  override protected def withNewChildrenInternal(arguments: IndexedSeq[Expression]): FixedPointSums = copy(children = arguments)

  private def long(name: String) = AttributeReference(name, LongType, nullable = false)()

  private def plus(state: Seq[Expression], term: => Seq[Expression]): Seq[Expression] = state.indices.map { i =>
    StaticInvoke(classOf[FixedPointSum], LongType, "digit", Seq(AddTerm(state.size, state ++ term), Literal(i)), returnNullable = false)
  }
}

/**
 * A [[FixedPointSum]] with one more term. Each field of an aggregate's buffer reads it, and Spark evaluates it once for all of them.
 *
 * @param children the `width` fields of a state, and then either those of another, or the term's factors. A null factor adds nothing.
 */
private[plan] final case class AddTerm(width: Int, children: Seq[Expression]) extends Expression {
  override def dataType: DataType = ObjectType(classOf[FixedPointSum])

  override def nullable: Boolean = false

  private def merges: Boolean = children.last.dataType == LongType

  override def eval(row: InternalRow): Any = {
    val sum = new FixedPointSum(width)
    val (state, term) = children.map(_.eval(row)).splitAt(width)
    state.map(_.asInstanceOf[Long]).copyToArray(sum.state): Unit
    if (!term.contains(null)) {
      if (merges) term.map(_.asInstanceOf[Long]).copyToArray(sum.term): Unit
      else {
        sum.setTerm(term.head.asInstanceOf[Double])
        term.tail.foreach(factor => sum.multiplyTerm(factor.asInstanceOf[Double]))
      }
      sum.addTerm()
    }
    sum
  }

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val className = classOf[FixedPointSum].getName
    val sum = context.addMutableState(className, "fixedPointSum", name => s"$name = new $className($width);")
    val arguments = children.map(_.genCode(context))
    val (state, term) = arguments.splitAt(width)
    def load(array: String, fields: Seq[ExprCode]) = fields.zipWithIndex.map { case (field, i) => s"$sum.$array[$i] = ${field.value};" }
    val setTerm =
      if (merges) load("term", term)
      else s"$sum.setTerm(${term.head.value});" +: term.tail.map(factor => s"$sum.multiplyTerm(${factor.value});")
    result.copy(isNull = FalseLiteral, code = code"""
      ${arguments.map(_.code).mkString("\n")}
      ${load("state", state).mkString("\n")}
      if (!(${term.map(_.isNull).mkString(" || ")})) {
        ${setTerm.mkString("\n")}
        $sum.addTerm();
      }
      $className ${result.value} = $sum;""")
  }

  override protected def withNewChildrenInternal(newChildren: IndexedSeq[Expression]): AddTerm = copy(children = newChildren)
}
