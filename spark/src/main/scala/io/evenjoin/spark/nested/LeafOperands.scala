package io.evenjoin.spark.nested

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.spec.{Band, TieOrder}
import io.evenjoin.spark.rows.{Operands, SideLayout}
import io.evenjoin.spark.rows.Expressions.{list, seq}
import org.apache.spark.sql.catalyst.expressions.Expression

/** Restates a join's operands for batches in which some nested columns are their leaves. */
private[spark] object LeafOperands {

  /** All that the join itself evaluates or compares. An as-of join breaks ties by every column of its right side. */
  def valuesUsedBy(operands: Operands): Seq[Expression] = seq(operands.residual) ++ Side.values.toSeq.flatMap { side =>
    val layout = operands.layouts.on(side)
    val ties = if (side == Side.RIGHT) seq(operands.band.ties.parts).map(_.column) else Nil
    val compared = seq(layout.key.parts).map(_.column) ++ seq(layout.key.required).map(_.toInt) ++ ties
    seq(layout.computed) ++ compared.map(seq(layout.columns))
  }

  /** @param leaves none of which [[valuesUsedBy]] needs whole */
  def of(operands: Operands, leaves: LeafColumns): Operands = {
    def value(side: Side, column: Int) = leaves.readingLeaves(operands.layouts.on(side).columns.get(column))
    val layouts = Both.of[SideLayout] { side =>
      val layout = operands.layouts.on(side)
      val parts = seq(layout.key.parts)
      val ofKey = SideLayout.of(
        list(seq(layout.scanned).flatMap(leaves.expand)),
        list(parts.map(part => value(side, part.column))),
        list(parts.map(part => Boolean.box(part.nullsEqual))),
        layout.namedParts,
        list(seq(layout.key.required).map(value(side, _))))
      ofKey.`with`(list(seq(layout.computed).map(leaves.readingLeaves)))
    }
    val band = moved(operands.band, (side, column) => SideLayout.indexOf(value(side, column), layouts.on(side).columns))
    new Operands(operands.`type`, layouts, band, list(seq(operands.residual).map(leaves.readingLeaves)), operands.pairErrors)
  }

  private def moved(band: Band, place: (Side, Int) => Int): Band = {
    def bounds(window: java.util.List[Band.Bound]) = list(seq(window).map { bound =>
      new Band.Bound(bound.lesser, Both.of[Integer](side => place(side, bound.columns.on(side))), bound.strict)
    })
    val ties = seq(band.ties.parts).map { part =>
      new TieOrder.Part(place(Side.RIGHT, part.column), part.values, part.descending, part.nullsFirst)
    }
    new Band(bounds(band.bounds), band.asOf, new TieOrder(list(ties)), band.rejects, list(seq(band.alternatives).map(bounds)), band.keptShare)
  }
}
