package io.evenjoin.spark.band

import java.math.RoundingMode

import io.evenjoin.core.batch.Side
import io.evenjoin.core.batch.Side.{LEFT, RIGHT}
import io.evenjoin.spark.band.Difference.Operand
import io.evenjoin.spark.band.Inequality.{asLong, call}
import io.evenjoin.spark.rows.{Infallible, NullOnError}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.{DayTimeIntervalType, DecimalType, IntegerType, LongType}

/**
 * Bounds that hold for every pair that passes a conjunct, or on which its subtraction overflows. The band then only
 * narrows the pairs, and the conjunct itself still decides them, unless the bounds are equivalent to it.
 *
 * {{{
 *   conjunct                                  bounds
 *   l.ts - r.ts <= INTERVAL 2 SECONDS         l.ts <= r.ts + 2,000,000                    equivalent
 *   abs(l.n - r.n) < 5                        r.n - 4 <= l.n,  l.n <= r.n + 4             a huge n gets an endless window
 *   l.a = r.a OR l.a = r.b                    least(r.a, r.b) <= l.a,  l.a <= greatest(r.a, r.b)
 *   l.a <= r.a OR r.a IS NULL                 l.a <= r.a, or the greatest long if that is null
 * }}}
 */
private final case class ImpliedBounds(bounds: Seq[Inequality], closeness: ImpliedBounds.Closeness) {
  def areEquivalent: Boolean = closeness == ImpliedBounds.Equivalent
}

private object ImpliedBounds extends PredicateHelper {

  /** How well the bounds say what the conjunct does. The lower, the better. */
  sealed abstract class Closeness(val rank: Int)
  case object Equivalent extends Closeness(0)
  case object EquivalentUnlessTied extends Closeness(1)
  case object EquivalentUnlessEndless extends Closeness(2)
  case object Implied extends Closeness(3)

  def of(conjunct: Expression, sides: Sides): ImpliedBounds = conjunct match {
    case EqualTo(a, b) => ofAll(Seq(LessThanOrEqual(a, b), GreaterThanOrEqual(a, b)), sides)
    case _ if Branches.in(conjunct).size > 1 => ImpliedBounds(ofAny(Branches.in(conjunct), sides), Implied)
    case _ =>
      Inequality.of(conjunct, sides).map(bound => ImpliedBounds(Seq(bound), if (bound.mayTie) EquivalentUnlessTied else Equivalent))
        .orElse(PassingRange.of(conjunct).flatMap(ofRange(_, sides)))
        .getOrElse(ImpliedBounds(ofVaryingLimit(conjunct, sides), Implied))
  }

  private def ofAll(conjuncts: Seq[Expression], sides: Sides): ImpliedBounds =
    conjuncts.map(of(_, sides)).reduce((a, b) => ImpliedBounds(a.bounds ++ b.bounds, Seq(a.closeness, b.closeness).maxBy(_.rank)))

  /** The bounds for a range of differences. The offsets are added on the right side, which is usually the smaller. */
  private def ofRange(found: PassingRange, sides: Sides): Option[ImpliedBounds] =
    sides.ofOpposite(found.difference.minuend.value, found.difference.subtrahend.value).map { side =>
      val range = if (side == LEFT) found else found.negated
      val bounds = range.least.map(offset(range.difference, RIGHT, _, sides)) ++ range.greatest.map(offset(range.difference, LEFT, _, sides))
      val isTight = range.isSolid && bounds.nonEmpty && !range.difference.isFloating
      ImpliedBounds(bounds.toSeq, if (!isTight) Implied else if (range.difference.isAlwaysExact) Equivalent else EquivalentUnlessEndless)
    }

  /** The bound between a left minuend and the right subtrahend plus an offset. */
  private def offset(difference: Difference, lesser: Side, by: Long, sides: Sides): Inequality = {
    val (left, right) = (difference.minuend, difference.subtrahend)
    val outwards = lesser.of(1, -1)
    // A sum that saturates keeps its meaning if the bound is strict where the offset points inwards.
    val strict = by * outwards < 0 && difference.isAlwaysExact
    def beyond = Difference.asDouble(by + outwards)
    val (point, end) = (left.number.dataType, right.number.dataType) match {
      case (a: DecimalType, b: DecimalType) if difference.isFloating =>
        // Any difference is a multiple of the last digit, so the limit may be cut there.
        val digits = a.scale.max(b.scale)
        val added = new java.math.BigDecimal(beyond).setScale(digits, lesser.of(RoundingMode.FLOOR, RoundingMode.CEILING))
        (Ranks.ofDecimal(left.number, digits, sides.scale), Ranks.ofSum(right.number, added, digits, sides.scale))
      case _ if difference.isFloating =>
        (call("rank", left.number), call(lesser.of("rankAbove", "rankBelow"), right.number, Literal(beyond)))
      case _ =>
        val added = if (strict) by + outwards else by
        (left.number, if (added == 0) right.number else call("plus", asLong(right.number), Literal(added)))
    }
    if (lesser == LEFT) guarded(LEFT, left, point, right, end, strict) else guarded(RIGHT, right, end, left, point, strict)
  }

  /** A difference, or its `abs`, that is compared with a value of one side: `l.t - r.t <= r.lifetime`. */
  private def ofVaryingLimit(conjunct: Expression, sides: Sides): Seq[Inequality] = {
    def atMost(difference: Difference, limit: Expression, negated: Boolean) = for {
      side <- sides.ofOpposite(difference.minuend.value, difference.subtrahend.value)
      ofLimit <- sides.of(limit)
    } yield {
      val (a, b) = (difference.minuend, difference.subtrahend)
      def moved(operand: Operand, forwards: Boolean) =
        call(if (forwards != negated) "plus" else "minus", asLong(operand.number), asLong(limit))
      if (ofLimit == side) guarded(side, a, moved(a, forwards = false), b, b.number, strict = false)
      else guarded(side, a, a.number, b, moved(b, forwards = true), strict = false)
    }
    conjunct match {
      case Ordered(Unscaled(difference), limit, _) => atMost(difference, limit, negated = false).toSeq
      case Ordered(limit, Unscaled(difference), _) => atMost(difference.negated, limit, negated = true).toSeq
      case Ordered(Widened(abs: Abs), limit, _) =>
        val bothWays = Unscaled.unapply(abs.child).toSeq.flatMap(difference => Seq(difference, difference.negated))
        bothWays.flatMap(atMost(_, limit, negated = false))
      case _ => Nil
    }
  }

  /** Matches a difference that Spark holds as the exact number itself. */
  private object Unscaled {
    def unapply(value: Expression): Option[Difference] = Some(Widened.unapply(value).get).collect {
      case node @ Difference(difference) if isCount(node) && Seq[Any](1, 1L).contains(difference.result(1).value) => difference
    }

    private def isCount(node: Expression) =
      node.dataType == IntegerType || node.dataType == LongType || node.dataType.isInstanceOf[DayTimeIntervalType]
  }

  /**
   * A bound that gives a row outside the safe range an endless window, one with no limit. A bound with such rows is
   * never strict.
   */
  private def guarded(side: Side, a: Operand, lesser: Expression, b: Operand, greater: Expression, strict: Boolean): Inequality = {
    def endlessIfUnsafe(operand: Operand, value: Expression, end: Long) = operand.unsafe.fold(value)(If(_, Literal(end), asLong(value)))
    val (low, high) = (endlessIfUnsafe(a, lesser, Long.MinValue), endlessIfUnsafe(b, greater, Long.MaxValue))
    Inequality.between(side, low, high, strict, a.value.dataType)
  }

  /**
   * The narrowest window around those of all the disjuncts. It is kept only if all of them read the same
   * columns of one side, or for a single bound, of both. Otherwise it would rule out few pairs.
   */
  private def ofAny(disjuncts: Seq[Expression], sides: Sides): Seq[Inequality] = {
    val parts = disjuncts.map(splitConjunctivePredicates)
    val bounds = parts.map(ofAll(_, sides).bounds)
    val hull = Side.values.toSeq.filter(lesser => bounds.flatten.exists(_.lesser == lesser)).flatMap { lesser =>
      val ends = parts.zip(bounds).map { case (conjuncts, own) =>
        own.find(_.lesser == lesser).map(bound => (bound.values.on(lesser), bound.values.on(lesser.other)))
          .orElse(ofOneSide(conjuncts, lesser, sides))
      }
      Some(ends.flatten).filter(_.size == ends.size).map { all =>
        val least = combined(all.map(_._1), never = Long.MaxValue, Least)
        val greatest = combined(all.map(_._2), never = Long.MinValue, Greatest)
        Inequality.between(lesser, least, greatest, strict = false, bounds.flatten.head.compared)
      }
    }
    def readSame(side: Side) = bounds.filter(_.nonEmpty).map(_.flatMap(_.values.on(side).references.map(_.exprId)).toSet).distinct.size == 1
    if (Side.values.count(readSame) + hull.size > 2) hull else Nil
  }

  /**
   * The lesser and the greater value for a disjunct that tests one side: a row that passes the test gets an endless
   * window.
   */
  private def ofOneSide(conjuncts: Seq[Expression], lesser: Side, sides: Sides): Option[(Expression, Expression)] = {
    val (least, greatest) = (Literal(Long.MinValue), Literal(Long.MaxValue))
    conjuncts.find(sides.of(_).nonEmpty).map { test =>
      if (sides.of(test).contains(lesser)) (If(test, least, greatest), least) else (greatest, If(test, greatest, least))
    }
  }

  /**
   * The outermost of the disjuncts' values. A column that all of them share is used as it is, so that no copy of it is
   * shuffled. Where it is null, they all fail anyway.
   */
  private def combined(values: Seq[Expression], never: Long, outermost: Seq[Expression] => Expression): Expression = values.distinct match {
    case Seq(column: Attribute) => column
    case _ => outermostOf(values, never, outermost)
  }

  /**
   * A null fails its disjunct, but not the others. A row on which a value throws gets an endless window, so the
   * conjunct decides.
   */
  private def outermostOf(values: Seq[Expression], never: Long, outermost: Seq[Expression] => Expression): Expression = {
    val ends = values.filter(_ != Literal(never)).distinct.map { value =>
      val end = Coalesce(Seq(asLong(value), Literal(never)))
      if (Infallible(value)) end else Coalesce(Seq(NullOnError(end, errors = None), Literal(~never)))
    }
    if (ends.size > 1) outermost(ends) else ends.headOption.getOrElse(Literal(never))
  }
}

/** Matches any expression, without the casts that widen an integer and so change neither its number nor its order. */
object Widened {
  def unapply(value: Expression): Some[Expression] = value match {
    case cast: Cast if cast.child.dataType == IntegerType && cast.dataType == LongType => Some(cast.child)
    case _ => Some(value)
  }
}
