package io.evenjoin.spark.band

import io.evenjoin.spark.band.Inequality.call
import io.evenjoin.spark.rows.{Expressions, NullOnError, ValueEncoding}
import io.evenjoin.spark.rows.ValueEncoding._
import io.evenjoin.spark.shim.SinceSpark40
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types._

/**
 * How the two operands of a comparison become longs in the same order.
 *
 * @param mayTie whether different values can have the same rank, which is then odd
 */
private[band] final case class Ranks(of: Expression => Expression, mayTie: Boolean)

object Ranks {

  /** None for a type without an order, for a nested one, and for text under a collation. */
  private[band] def common(a: Expression, b: Expression, scale: RankScale): Option[Ranks] =
    Some((ValueEncoding.of(a.dataType), a.dataType)).collect {
      case (BOOLEAN, _) => Ranks(Cast(_, LongType), mayTie = false)
      case (BYTE | SHORT | INT | LONG | DECIMAL, _) => Ranks(identity, mayTie = false)
      case (FLOAT | DOUBLE, _) => Ranks(value => call("rank", Cast(value, DoubleType)), mayTie = false)
      case (NANOS, _) => Ranks(call("rankOfTime", _), mayTie = true)
      case (_, wide: DecimalType)
          if Seq(a, b).forall(magnitude(_).bigDecimal.movePointRight(wide.scale).doubleValue < MaxUnscaled) =>
        Ranks(call("unscaled", _, Literal(wide.scale)), mayTie = false)
      case (_, wide: DecimalType) => Ranks(ofDecimal(_, wide.scale, scale), mayTie = true)
      case (_, text: StringType) if SinceSpark40.isBinaryStable(text) =>
        Ranks(value => onScale(Cast(value, BinaryType), scale), mayTie = true)
      case (_, BinaryType) => Ranks(onScale(_, scale), mayTie = true)
    }

  private[band] def ofDecimal(value: Expression, digits: Int, scale: RankScale): Expression =
    onScale(bytes("sortable", value, Literal(digits)), scale)

  private[band] def ofSum(value: Expression, added: java.math.BigDecimal, digits: Int, scale: RankScale): Expression =
    onScale(bytes("sortableSum", value, Literal.fromObject(added), Literal(digits)), scale)

  /** The scales that these expressions use. */
  def scalesIn(expressions: java.util.List[Expression]): java.util.List[RankScale] =
    Expressions.list(onScales(expressions).map(_._1).distinct)

  /** The binary values that they rank on a scale. Such a value is null where it throws. */
  def scaledIn(expressions: java.util.List[Expression]): java.util.List[Expression] =
    Expressions.list(onScales(expressions).map(_._2).distinct.map(value =>
      NullOnError(value, errors = None): Expression
    ))

  private val MaxUnscaled = 9e18

  private def onScales(expressions: java.util.List[Expression]): Seq[(RankScale, Expression)] =
    Expressions.seq(expressions).flatMap(_.collect { case rank: StaticInvoke => rank.arguments }).collect {
      case Seq(Literal(scale: RankScale, _), value) => (scale, value)
    }

  private def onScale(binary: Expression, scale: RankScale) = call("rankOnScale", Literal.fromObject(scale), binary)

  private def bytes(method: String, arguments: Expression*) =
    StaticInvoke(classOf[BandValues], BinaryType, method, arguments, returnNullable = false)

  /**
   * A bound on a number's magnitude. Spark adds a digit to the type of each sum, so a `DECIMAL(18, 2)` plus 5 has 19
   * digits, and yet it fits a long.
   */
  private def magnitude(value: Expression): BigDecimal = (value, value.dataType) match {
    case (Literal(constant: Decimal, _), _) => constant.toBigDecimal.abs
    case (cast: Cast, _: DecimalType) if Cast.canUpCast(cast.child.dataType, cast.dataType) => magnitude(cast.child)
    case (_: Add | _: Subtract, _: DecimalType) => value.children.map(magnitude).sum
    case (_, decimal: DecimalType) => BigDecimal(10).pow(decimal.precision - decimal.scale)
    case (_, ByteType | ShortType | IntegerType) => -BigDecimal(Int.MinValue)
    case _ => BigDecimal(10).pow(DecimalType.MAX_PRECISION)
  }
}
