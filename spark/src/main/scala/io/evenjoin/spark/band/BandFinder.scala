package io.evenjoin.spark.band

import io.evenjoin.core.batch.Side
import io.evenjoin.core.spec.Band.Rejects
import io.evenjoin.spark.rows.Expressions
import org.apache.spark.sql.catalyst.expressions.Expression

import scala.jdk.CollectionConverters._

/**
 * Finds the bands that a join could use, among the bounds that its conjuncts imply.
 *
 * @param conjuncts those that read both sides, and are not keys
 * @param asOf the one among them that orders an as-of join's partners, and so must be the first bound
 */
final class BandFinder(conjuncts: java.util.List[Expression], asOf: java.util.Optional[Expression], sides: Sides) {
  private val MaxBounds = 8

  /** A UDF is called only on pairs, as in Spark. */
  private val implied = conjuncts.asScala.toList.map { conjunct =>
    conjunct -> (if (Expressions.callsUdf(conjunct)) ImpliedBounds(Nil, ImpliedBounds.Implied) else ImpliedBounds.of(conjunct, sides))
  }

  /**
   * The possible bands, the likeliest first: windows, which are a lower and an upper bound on the same columns, or else
   * single bounds. Without any bound, the only one is empty.
   */
  val candidates: java.util.List[java.util.List[Inequality]] = {
    val all = implied.map(_._2).sortBy(_.closeness.rank).flatMap(_.bounds).distinct.take(MaxBounds)
    val nearest = implied.collectFirst { case (conjunct, found) if asOf.filter(_ eq conjunct).isPresent => found.bounds.head }
    val pairs = nearest.fold(all.combinations(2).toList)(first => all.map(List(first, _)))
    val windows = pairs.filter(pair => pair(0).lesser != pair(1).lesser && affinity(pair) > 0).sortBy(-affinity(_))
    val likely = windows.filter(window => affinity(window) > 1 || affinity(windows.head) == 1)
    val bands = if (likely.nonEmpty) likely else nearest.fold(all)(List(_)).map(List(_))
    (if (bands.isEmpty) List(Nil) else bands).map(_.asJava).asJava
  }

  /** The conjuncts that must still be evaluated on the pairs within a band. */
  def residual(band: java.util.List[Inequality]): java.util.List[Expression] = new java.util.ArrayList(
    implied.collect { case (conjunct, found) if !found.areEquivalent || !found.bounds.forall(band.contains) => conjunct }.asJava)

  /**
   * The windows that narrow a band's pairs further: those of an `OR`'s branches, or else a second window. A band that is
   * the hull of one window and some tests of one side needs none.
   */
  def alternatives(band: java.util.List[Inequality]): java.util.List[java.util.List[Inequality]] = {
    def ofBranches = implied.filterNot { case (conjunct, found) =>
      Expressions.callsUdf(conjunct) ||
      (found.bounds.nonEmpty && found.bounds.forall(band.contains) && Branches.in(conjunct).count(sides.of(_).isEmpty) == 1)
    }.map { case (conjunct, _) => Branches.windows(conjunct, sides) }
    def ofBox = candidates.asScala.toList.map(_.asScala.toList).filter(other => other.size == 2 && !other.exists(band.contains)).map(Seq(_))
    val windows = if (asOf.isPresent) Nil else (ofBranches ++ ofBox).find(_.nonEmpty).getOrElse(Nil)
    windows.map(Branches.withoutErrors(_).asJava).asJava
  }

  /** Which pairs within a band the residual can reject. */
  def rejects(band: java.util.List[Inequality]): Rejects = {
    val open = implied.map(_._2).filterNot { found =>
      found.closeness.rank <= ImpliedBounds.EquivalentUnlessTied.rank && found.bounds.forall(band.contains)
    }
    def isEndless(found: ImpliedBounds) = found.closeness == ImpliedBounds.EquivalentUnlessEndless && found.bounds == Seq(band.get(1))
    if (band.isEmpty) Rejects.ANY
    else if (open.isEmpty) Rejects.TIES
    else if (band.size == 2 && open.forall(isEndless)) Rejects.TIES_AND_ENDLESS
    else Rejects.ANY
  }

  /** Scores how likely two bounds are to delimit the same range. */
  private def affinity(bounds: Seq[Inequality]): Int = {
    val sharedColumns = Side.values.count(side => bounds(0).values.on(side).references == bounds(1).values.on(side).references)
    2 * sharedColumns + (if (bounds(0).compared == bounds(1).compared) 1 else 0)
  }
}
