package io.evenjoin.spark.iceberg

import java.nio.ByteBuffer
import java.util.HexFormat
import org.apache.iceberg.transforms.Transform
import org.apache.iceberg.types.{Conversions, Type}
import org.apache.iceberg.types.Type.TypeID._
import org.apache.iceberg.util.ByteBuffers
import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.types.{DataType, Decimal, LongType, StringType}
import org.apache.spark.unsafe.types.UTF8String

/**
 * A row's value of one partition field, by Iceberg's own transform. It reaches the driver as text, so it is a plain
 * number or string: the text of a date or a timestamp would depend on a calendar and a time zone.
 */
private final case class PartitionValue(child: Expression, transform: Transform[_, _], source: Type)
    extends UnaryExpression with CodegenFallback {
  private val result = transform.getResultType(source)

  @transient private lazy val function = transform.asInstanceOf[Transform[Any, Any]].bind(source)

  override val dataType: DataType = if (Set(INTEGER, LONG, DATE, TIMESTAMP)(result.typeId)) LongType else StringType

  override def toString: String = s"$transform($child)"

  override protected def nullSafeEval(input: Any): Any = function(input match {
    case text: UTF8String => text.toString
    case decimal: Decimal => decimal.toJavaBigDecimal
    case bytes: Array[Byte] => ByteBuffer.wrap(bytes)
    case other => other
  }) match {
    case number: Number if dataType == LongType => number.longValue
    case text: CharSequence => UTF8String.fromString(text.toString)
    case other => UTF8String.fromString(HexFormat.of.formatHex(ByteBuffers.toByteArray(Conversions.toByteBuffer(result, other))))
  }

  override protected def withNewChildInternal(newChild: Expression): PartitionValue = copy(child = newChild)
}

private object PartitionValue {
  def of(column: Expression, transform: Transform[_, _], source: Type): Expression =
    if (transform.isIdentity && Set(INTEGER, LONG, STRING)(source.typeId)) column else PartitionValue(column, transform, source)

  /** The value as Iceberg holds it, from the text of such an expression. */
  def parse(text: String, result: Type): Any = result.typeId match {
    case _ if text == null => null
    case INTEGER | DATE => text.toInt
    case LONG | TIMESTAMP => text.toLong
    case STRING => text
    case _ => Conversions.fromByteBuffer[Any](result, ByteBuffer.wrap(HexFormat.of.parseHex(text)))
  }
}
