package io.evenjoin.spark.sql

import org.apache.spark.Partitioner
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.types.IntegerType

/** The ranges of a [[RangeShuffle]]. Generated code calls it. */
final class Ranges private[sql] (partitions: Int) extends Serializable {
  private var bounds: Partitioner = _

  private val values = {
    val partitionOf = HashPartitioning(Seq(BoundReference(0, IntegerType, nullable = false)), partitions).partitionIdExpression
    val found = new Array[Int](partitions)
    var (value, missing) = (0, partitions)
    while (missing > 0) {
      value += 1
      val partition = partitionOf.eval(InternalRow(value)).asInstanceOf[Int]
      if (found(partition) == 0) {
        found(partition) = value
        missing -= 1
      }
    }
    found
  }

  /** Call it on the driver, before any task starts. All attempts of all tasks then have the same bounds. */
  private[sql] def cutOnce(partitioner: => Partitioner): Unit = synchronized(if (bounds == null) bounds = partitioner)

  /** A number that Spark's hash sends to the partition of the key's range. */
  def valueFor(key: InternalRow): Int = values(bounds.getPartition(key))
}
