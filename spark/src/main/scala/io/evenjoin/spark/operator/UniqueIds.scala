package io.evenjoin.spark.operator

import io.evenjoin.core.aggregate.PartialAggregate
import io.evenjoin.core.batch.{Batch, Both, LongColumn, Side}
import io.evenjoin.core.spec.{JoinType, Packing, Tuning}
import io.evenjoin.spark.execution.JoinInput.Coverage
import io.evenjoin.spark.execution.JoinRun
import io.evenjoin.spark.rows.{Expressions, JavaSerialized}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}
import org.apache.spark.sql.types.{IntegerType, LongType}
import org.roaringbitmap.longlong.Roaring64NavigableMap

/**
 * Finds out exactly whether any two rows have the same id. Serial numbers fit in small bitmaps, which the driver unites. Any
 * other ids are joined with themselves, and are unique if that gives as many pairs as there are rows.
 */
private object UniqueIds {
  private val MaxBitmapBytes = 128L << 20

  def in(rows: SparkPlan, ids: Seq[Expression]): Boolean = {
    val copies = Seq.fill(2)(ProjectExec(ids.map(Alias(_, "id")()), rows))
    val sameIds = copies(0).output.zip(copies(1).output).map(EqualNullSafe.tupled).reduce[Expression](And)
    val selfJoin = EvenJoinExec(JoinType.INNER, sameIds, copies(0), copies(1)).newRunForSpark(Packing.AGGREGATED)
    val isNumber = Seq(Seq(IntegerType), Seq(LongType)).contains(ids.map(_.dataType))
    try {
      val known = if (isNumber) byBitmaps(copies(0), selfJoin.spec.tuning) else None
      known.getOrElse(byPairs(selfJoin))
    } finally selfJoin.close()
  }

  private def byPairs(selfJoin: JoinRun): Boolean = {
    var rows = 0L
    val count = new PartialAggregate(Both.of(_ => Expressions.list[Integer](Nil)), Expressions.list(Nil), Side.RIGHT)
    val pairs = selfJoin.aggregated(count, Expressions.list(Seq(AttributeReference("pairs", LongType)())), report => rows = report.counts.left)
    pairs.map(_.getLong(0).toDouble).fold(0)(_ + _) == rows
  }

  /** None if an id is null, or the bitmaps are too large. */
  private def byBitmaps(ids: SparkPlan, tuning: Tuning): Option[Boolean] = {
    val batches = new PlanInput(ids, droppedIfNull = Nil).scan(Expressions.list(ids.output), java.util.Collections.emptyMap(), tuning, Coverage.ALL)
    val maxBytes = MaxBitmapBytes / batches.getNumPartitions.max(1)
    val parts = batches.mapPartitions(each => Iterator(bitmapOf(each, maxBytes))).collect()
    Some(parts.flatten).filter(_.length == parts.length).map { found =>
      val all = new Roaring64NavigableMap
      found.foreach { case (bitmap, _) => all.or(bitmap.deserialize()) }
      all.getLongCardinality == found.map(_._2).sum
    }
  }

  private def bitmapOf(batches: Iterator[Batch], maxBytes: Long): Option[(JavaSerialized[Roaring64NavigableMap], Long)] = {
    val bitmap = new Roaring64NavigableMap
    var rows = 0L
    def fits = bitmap.getLongSizeInBytes <= maxBytes || { bitmap.runOptimize(); bitmap.getLongSizeInBytes <= maxBytes / 2 }
    val complete = batches.forall { batch =>
      val column = batch.column(0).asInstanceOf[LongColumn]
      (0 until batch.rows).foreach(row => bitmap.addLong(column.values()(row)))
      rows += batch.rows
      (column.nulls == null || !column.nulls.take(batch.rows).contains(true)) && fits
    }
    Some(bitmap).filter(_ => complete).map(found => (new JavaSerialized(found), rows))
  }
}
