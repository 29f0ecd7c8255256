package io.evenjoin.spark.delta

import io.evenjoin.spark.shim.SinceSpark40
import io.evenjoin.storage.parquet.{DataFile, FileStatistics}
import java.nio.{ByteBuffer, ByteOrder}
import java.nio.charset.StandardCharsets.UTF_8
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.delta.stats.StatisticsCollection
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Turns a file's statistics into the JSON that Delta keeps for it. Delta chooses the columns, and Spark's `to_json`
 * formats the values, as for Delta's own files. A figure that the footer does not give is left out, and readers then
 * skip no file by it: the bounds of a column with a NaN, and the nulls of an array or a map.
 *
 * @param leaves the paths of the files' leaf columns, in their order
 * @param prefixLength to how many characters the bounds of a string are cut
 */
private final class DeltaStatistics(wanted: StatisticsCollection, leaves: Seq[Seq[String]], prefixLength: Int, timeZone: String) {
  private val leafAt = leaves.zipWithIndex.toMap
  private val schema = wanted.statsSchema
  private val toJson = SinceSpark40.toJson(schema, timeZone)

  def json(file: DataFile): String = {
    def each(fields: DataType, parent: Seq[String] = Nil)(figure: (FileStatistics.Column, DataType) => Option[Any]): InternalRow =
      InternalRow.fromSeq(fields.asInstanceOf[StructType].map { field =>
        val path = parent :+ field.name
        if (field.dataType.isInstanceOf[StructType]) each(field.dataType, path)(figure)
        else leafAt.get(path).flatMap(leaf => figure(file.statistics.columns.get(leaf), field.dataType)).orNull
      })

    val figures = schema.map { figure =>
      figure.name match {
        case "numRecords" => file.rows
        case "minValues" => each(figure.dataType)((column, dataType) => Option(column.min).flatMap(lower(_, dataType)))
        case "maxValues" => each(figure.dataType)((column, dataType) => Option(column.max).flatMap(upper(_, dataType)))
        case "nullCount" => each(figure.dataType)((column, _) => Some(column.nulls))
        case "tightBounds" => true
        case _ => null
      }
    }
    toJson(InternalRow.fromSeq(figures))
  }

  private def lower(bound: Array[Byte], dataType: DataType): Option[Any] = value(bound, dataType).map {
    case text: UTF8String => text.substring(0, prefixLength)
    case other => other
  }

  private def upper(bound: Array[Byte], dataType: DataType): Option[Any] = value(bound, dataType).map {
    case text: UTF8String => UTF8String.fromString(StatisticsCollection.truncateMaxStringAgg(prefixLength)(text.toString))
    case other => other
  }

  private def value(bound: Array[Byte], dataType: DataType): Option[Any] = {
    val number = ByteBuffer.wrap(bound).order(ByteOrder.LITTLE_ENDIAN)
    dataType match {
      case ByteType => Some(number.getInt.toByte)
      case ShortType => Some(number.getInt.toShort)
      case IntegerType | DateType => Some(number.getInt)
      case LongType | TimestampType | TimestampNTZType => Some(number.getLong)
      // Delta answers MIN from this figure, so the -0.0 by which Parquet covers both zeros becomes 0.0.
      case FloatType => Some(number.getFloat + 0.0f)
      case DoubleType => Some(number.getDouble + 0.0)
      case decimal: DecimalType => Some(Decimal(FileStatistics.decimal(bound, decimal.precision, decimal.scale)))
      case StringType => Some(UTF8String.fromString(new String(bound, UTF_8))).filter(_.getBytes.sameElements(bound))
      case _ => None
    }
  }
}
