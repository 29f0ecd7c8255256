package io.evenjoin.spark.shim

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.DataType

/** Before 4.3, Spark has no times in nanoseconds. */
object NanoTimes {
  def is(dataType: DataType): Boolean = false

  def isInstant(dataType: DataType): Boolean = false

  def hasAllDigits(dataType: DataType): Boolean = false

  def in(row: InternalRow, ordinal: Int, dataType: DataType): AnyRef = absent

  def of(micros: Long, nanos: Int): AnyRef = absent

  def micros(time: AnyRef): Long = absent

  def nanos(time: AnyRef): Int = absent

  private def absent: Nothing = throw new UnsupportedOperationException("This Spark has no times in nanoseconds")
}
