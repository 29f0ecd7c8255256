package io.evenjoin.spark.shim

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.{DataType, TimestampLTZNanosType, TimestampNTZNanosType}
import org.apache.spark.unsafe.types.TimestampNanosVal

/** Spark's times in nanoseconds, which it has since 4.3. `src/main/spark-before-4.3` has the same for older lines. */
object NanoTimes {
  def is(dataType: DataType): Boolean = isInstant(dataType) || dataType.isInstanceOf[TimestampNTZNanosType]

  /** Whether it is such a time with a zone. */
  def isInstant(dataType: DataType): Boolean = dataType.isInstanceOf[TimestampLTZNanosType]

  /** Whether it has all nine digits. Spark cuts the others when it reads a file. */
  def hasAllDigits(dataType: DataType): Boolean = dataType == TimestampLTZNanosType(9) || dataType == TimestampNTZNanosType(9)

  def in(row: InternalRow, ordinal: Int, dataType: DataType): AnyRef =
    if (isInstant(dataType)) row.getTimestampLTZNanos(ordinal) else row.getTimestampNTZNanos(ordinal)

  def of(micros: Long, nanos: Int): TimestampNanosVal = TimestampNanosVal.fromTrustedRowBytes(micros, nanos.toShort)

  /** The whole microseconds since 1970. */
  def micros(time: AnyRef): Long = time.asInstanceOf[TimestampNanosVal].epochMicros

  /** The nanoseconds within the microsecond. */
  def nanos(time: AnyRef): Int = time.asInstanceOf[TimestampNanosVal].nanosWithinMicro.toInt

  def plus(time: AnyRef, added: Long): TimestampNanosVal = of(micros(time) + added, nanos(time))
}
