package io.evenjoin.spark.band

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.spark.band.Inequality.asLong
import io.evenjoin.spark.rows.{Infallible, NullOnError, ValueEncoding}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types.{BinaryType, LongType}

import scala.jdk.CollectionConverters._

/**
 * Finds a window for each branch of an `OR`, within which every pair lies that passes the branch.
 *
 * {{{
 *   branch                                    window
 *   l.email = r.email AND l.name = r.name     equal hashes of those values
 *   l.t BETWEEN r.t AND r.t + 5               the band that the branch would have as a condition
 *   r.t IS NULL                               all pairs of the rows that pass; the others have a null
 * }}}
 */
private object Branches extends PredicateHelper {
  private val MaxBranches = 8

  def in(conjunct: Expression): Seq[Expression] = splitDisjunctivePredicates(conjunct).flatMap {
    case In(value, list) if !list.forall(_.foldable) => list.map(EqualTo(value, _))
    case branch => Seq(branch)
  }

  /** Empty unless the conjunct has several branches, and each has a window. */
  def windows(conjunct: Expression, sides: Sides): Seq[Seq[Inequality]] = {
    val (ofOneSide, ofPairs) = in(conjunct).partition(sides.of(_).nonEmpty)
    val branches = ofPairs ++ ofOneSide.groupBy(sides.of).toSeq.sortBy(_._1.get.ordinal).map(_._2.reduce(Or))
    val found = if (branches.size > 1 && branches.size <= MaxBranches) branches.map(window(_, sides)) else Nil
    if (found.exists(_.isEmpty)) Nil else found.distinct
  }

  /** The same window, with values that cannot throw. A row on which one would gets an endless window, so the conjunct decides. */
  def withoutErrors(window: Seq[Inequality]): Seq[Inequality] = window.map { bound =>
    def safe(side: Side) = {
      val (value, endless) = (bound.values.on(side), if (side == bound.lesser) Long.MinValue else Long.MaxValue)
      if (cannotFail(value)) value
      else Coalesce(Seq(NullOnError(Coalesce(Seq(asLong(value), Literal(~endless))), errors = None), Literal(endless)))
    }
    val values = Both.of[Expression](safe(_))
    // An endless value must pass against any other.
    bound.copy(values = values, strict = bound.strict && values == bound.values)
  }

  private def window(branch: Expression, sides: Sides): Seq[Inequality] = {
    val (ofOneSide, ofPairs) = splitConjunctivePredicates(branch).partition(sides.of(_).nonEmpty)
    def band = new BandFinder(ofPairs.asJava, java.util.Optional.empty(), sides).candidates.get(0).asScala.toSeq
    def ofTest = ofOneSide.headOption.toSeq.flatMap { test =>
      equal(Both.of(side =>
        if (sides.of(test).contains(side)) If(test, Literal(0L), Literal(null, LongType)) else Literal(0L)
      ))
    }
    Seq(ofEqualities(ofPairs, sides), band, ofTest).find(_.nonEmpty).getOrElse(Nil)
  }

  private def ofEqualities(conjuncts: Seq[Expression], sides: Sides): Seq[Inequality] = {
    val parts = for {
      (a, b, nullsEqual) <- conjuncts.collect {
        case EqualTo(a, b) => (a, b, false)
        case EqualNullSafe(a, b) => (a, b, true)
      }
      side <- sides.ofOpposite(a, b) if a.dataType == b.dataType
      ranks <- Ranks.common(a, b, sides.scale)
      // A rank is the same for the two zeros, and for all NaNs.
      hashed =
        if (ranks.mayTie && ValueEncoding.of(a.dataType) != ValueEncoding.NANOS) identity[Expression] _ else ranks.of
    } yield (Both.of[Expression](each => hashed(if (each == side) a else b)), nullsEqual)
    def hash(side: Side) = {
      val all = new XxHash64(parts.map(_._1.on(side)))
      val isNull = parts.collect { case (values, false) => IsNull(values.on(side)): Expression }.reduceOption(Or)
      isNull.fold[Expression](all)(If(_, Literal(null, LongType), all))
    }
    if (parts.isEmpty) Nil else equal(Both.of(hash(_)))
  }

  private def equal(values: Both[Expression]): Seq[Inequality] =
    Side.values.toSeq.map(Inequality(_, values, strict = false, LongType))

  private def cannotFail(value: Expression): Boolean = value.children.forall(cannotFail) && (value match {
    case call: StaticInvoke => call.staticObject == classOf[BandValues]
    case cast: Cast if cast.dataType == BinaryType => true
    case _ => value.isInstanceOf[XxHash64] || Infallible.isInfallibleItself(value)
  })
}
