package io.evenjoin.spark.band

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.spark.rows.ValueEncoding
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types.{DataType, LongType}

/**
 * One bound of a band: the value of the `lesser` side is at most the other's, or below it if `strict`. Both values are
 * compared as the longs that a batch holds for them.
 *
 * @param compared the type of what the query compares
 * @param mayTie whether the values are [[Ranks]] that leave the order of some pairs open
 */
final case class Inequality(lesser: Side, values: Both[Expression], strict: Boolean, compared: DataType, mayTie: Boolean = false) {

  /** The same bound with the worst value in place of a null, so that a sample keeps such a row for its other bounds. */
  def withoutNulls: Inequality = copy(values = Both.of[Expression] { side =>
    Coalesce(Seq(Inequality.asLong(values.on(side)), Literal(if (side == lesser) Long.MaxValue else Long.MinValue)))
  })
}

object Inequality {
  import ValueEncoding._

  /** The inequality, if the expression compares a value of one side with one of the other, of a type that has [[Ranks]]. */
  def of(expression: Expression, sides: Sides): Option[Inequality] = expression match {
    case Ordered(lesser, greater, strict) if lesser.dataType == greater.dataType =>
      for {
        side <- sides.ofOpposite(lesser, greater)
        ranks <- Ranks.common(lesser, greater, sides.scale)
        bound = between(side, ranks.of(lesser), ranks.of(greater), strict, lesser.dataType)
      } yield if (ranks.mayTie) withTies(bound) else bound
    case _ => None
  }

  /**
   * A strict bound must let tied ranks pass, but no others that are equal: a burst of one value would be a product. So
   * its right value moves to the nearest rank that can be another value's.
   */
  private def withTies(bound: Inequality): Inequality = {
    val right = if (bound.strict) call(bound.lesser.of("lastBelow", "firstAbove"), bound.values.right) else bound.values.right
    bound.copy(values = new Both(bound.values.left, right), strict = false, mayTie = true)
  }

  private[band] def between(side: Side, lesser: Expression, greater: Expression, strict: Boolean, compared: DataType): Inequality =
    Inequality(side, Both.of(each => if (each == side) lesser else greater), strict, compared)

  /** A value of a bound as an expression of type long. */
  private[band] def asLong(value: Expression): Expression = ValueEncoding.of(value.dataType) match {
    case LONG if value.dataType == LongType => value
    case DECIMAL => UnscaledValue(value)
    case BYTE | SHORT | INT | LONG => call("of", value)
    case _ => throw new IllegalArgumentException(s"A band has no bound of the type ${value.dataType.sql}")
  }

  /** Calls a method of [[BandValues]]. */
  private[band] def call(method: String, arguments: Expression*): Expression =
    StaticInvoke(classOf[BandValues], LongType, method, arguments, returnNullable = false)
}

/** Matches `<`, `<=`, `>` and `>=`, as the lesser operand, the greater, and whether they must differ. */
object Ordered {
  def unapply(expression: Expression): Option[(Expression, Expression, Boolean)] = Some(expression).collect {
    case LessThan(a, b) => (a, b, true)
    case LessThanOrEqual(a, b) => (a, b, false)
    case GreaterThan(a, b) => (b, a, true)
    case GreaterThanOrEqual(a, b) => (b, a, false)
  }
}

/** The columns of a join's two sides. */
final case class Sides(left: AttributeSet, right: AttributeSet) {

  /** All bounds between them share it, so that the two ends of a window are on one scale. */
  private[band] val scale = new RankScale

  /** The side that can compute this alone. A constant belongs to the left. */
  def of(expression: Expression): Option[Side] = Side.values.find(side => expression.references.subsetOf(side.of(left, right)))

  /** The side of the first expression, if the second is of the other. */
  def ofOpposite(first: Expression, second: Expression): Option[Side] = of(first).filter(side => of(second).contains(side.other))
}

object Sides {
  def ofColumns(columns: Both[java.util.List[Attribute]]): Sides = {
    def set(side: Side) = AttributeSet(columns.on(side).toArray(Array.empty[Attribute]).toSeq)
    Sides(set(Side.LEFT), set(Side.RIGHT))
  }
}
