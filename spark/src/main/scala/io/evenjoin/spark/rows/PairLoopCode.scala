package io.evenjoin.spark.rows

import io.evenjoin.core.batch._
import io.evenjoin.spark.rows.ValueEncoding._
import io.evenjoin.spark.shim.TaskKill
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.expressions.codegen.Block.BlockHelper
import org.apache.spark.sql.types.{DataType, Decimal, DecimalType}
import org.apache.spark.unsafe.types.UTF8String

/** The generated class of a [[PairLoop]] extends this one, and calls its methods for values of bytes. */
abstract class PairLoopCode {
  private val task = TaskContext.get()

  /** Returns how many pairs it has evaluated. Results of fixed width go to the arrays, and a text to `texts`. */
  def run(
      inputs: Array[Column],
      leftRows: Array[Int],
      rightRows: Array[Int],
      count: Int,
      outputs: Array[Array[Long]],
      outputNulls: Array[Array[Boolean]],
      texts: TextResults): Int

  final def text(column: Column, row: Int): UTF8String = column match {
    case coded: DictionaryColumn =>
      if (coded.ids()(row) == Dictionary.ABSENT) view(coded.others, row) else view(coded.dictionary.entries, coded.ids()(row))
    case _ => view(column.asInstanceOf[BytesColumn], row)
  }

  final def binary(column: Column, row: Int): Array[Byte] = text(column, row).copy().getBytes

  final def decimal(column: Column, row: Int, precision: Int, scale: Int): Decimal = {
    val values = column.asInstanceOf[BytesColumn]
    StoredValues.decimal(values.bytes, values.offsets()(row), values.length(row), precision, scale)
  }

  final def time(column: Column, row: Int): AnyRef = {
    val values = column.asInstanceOf[BytesColumn]
    StoredValues.time(values.bytes, values.offsets()(row), values.length(row))
  }

  /** Called every few pairs in a loop over text, because one expression over a long text may take milliseconds. */
  final def stopIfKilled(): Unit = if (task != null) TaskKill.throwIfKilled(task)

  private def view(column: BytesColumn, row: Int) = UTF8String.fromBytes(column.bytes, column.offsets()(row), column.length(row))
}

private object PairLoopCode {

  /** Empty if the loop would be too long for the JVM to compile. */
  def compile(expressions: Seq[Expression], read: Seq[Attribute], sides: Seq[Side]): Option[PairLoopCode] = {
    val context = new CodegenContext
    val rows = sides.map(_.of("leftRows[pair]", "rightRows[pair]"))
    context.INPUT_ROW = null
    // A null has the value that it has in Spark's code: some expressions never look at its flag.
    context.currentVars = read.indices.map { i =>
      // A text is read only where it is used, which may be in a rare branch.
      // Consecutive pairs with the same row get the same object.
      val cached = s"${rows(i)} == textRow$i ? text$i : (text$i = text(inputs$i, textRow$i = ${rows(i)}))"
      val text = s"(inputIsNull$i ? null : $cached)"
      val value = if (isText(read(i))) JavaCode.expression(text, read(i).dataType) else JavaCode.variable(s"input$i", read(i).dataType)
      ExprCode(JavaCode.isNullVariable(s"inputIsNull$i"), value)
    }
    val inputArrays = read.indices.map { i =>
      val values =
        if (isText(read(i))) s"${name[Column]} inputs$i = inputs[$i]; int textRow$i = -1; UTF8String text$i = null;"
        else if (isBytes(read(i))) s"${name[Column]} inputs$i = inputs[$i];"
        else s"long[] inputs$i = ((${name[LongColumn]}) inputs[$i]).values();"
      s"$values boolean[] inputNulls$i = inputs[$i].nulls();"
    }
    val outputArrays = expressions.indices.map(i => s"long[] outputs$i = outputs[$i]; boolean[] outputNulls$i = outputNulls[$i];")
    val loads = read.indices.map { i =>
      val dataType = read(i).dataType
      def stored = if (isBytes(read(i))) made(s"inputs$i, ${rows(i)}", dataType) else decoded(s"inputs$i[${rows(i)}]", dataType)
      def loaded = s"inputIsNull$i ? ${CodeGenerator.defaultValue(dataType)} : $stored"
      val value = if (isText(read(i))) "" else s"${CodeGenerator.javaType(dataType)} input$i = $loaded;"
      s"boolean inputIsNull$i = inputNulls$i != null && inputNulls$i[${rows(i)}]; $value"
    }
    val stores = expressions.zipWithIndex.map { case (expression, i) =>
      val value = CheckedArithmetic.in(UnscaledArithmetic.stored(expression))
      val result = Expressions.bind(value, Expressions.list(read)).genCode(context)
      code"""${result.code}
            |${store(i, result.isNull.toString, result.value.toString, value.dataType)}""".stripMargin
    }
    val textChecks =
      if (!(read ++ expressions).exists(isText)) ""
      else s"if (textBytes >= ${RowBatcher.MAX_BATCH_BYTES}L) return pair; if (pair % 16 == 0) stopIfKilled();"
    val source = s"""
      public Object generate(Object[] references) { return new Loop(references); }

      class Loop extends ${name[PairLoopCode]} {
        private final Object[] references;
        ${context.declareMutableStates()}

        Loop(Object[] references) {
          this.references = references;
          ${context.initMutableStates()}
        }

        public int run(${name[Column]}[] inputs, int[] leftRows, int[] rightRows, int count,
            long[][] outputs, boolean[][] outputNulls, ${name[TextResults]} texts) {
          ${(inputArrays ++ outputArrays).mkString("\n")}
          long textBytes = 0;
          for (int pair = 0; pair < count; pair++) {
            $textChecks
            ${loads.mkString("\n")}
            ${stores.mkString("\n")}
          }
          return count;
        }

        ${context.declareAddedFunctions()}
      }"""
    val (generated, sizes) = CodeGenerator.compile(new CodeAndComment(source, context.getPlaceHolderToComments()))
    if (sizes.maxMethodCodeSize > CodeGenerator.DEFAULT_JVM_HUGE_METHOD_LIMIT) None
    else Some(generated.generate(context.references.toArray).asInstanceOf[PairLoopCode])
  }

  /** As in Spark's rows, a decimal that does not fit its type is null. */
  private def store(i: Int, isNull: String, value: String, dataType: DataType): String = {
    def fixed(none: String, bits: String) = s"boolean none$i = $none; outputNulls$i[pair] = none$i; outputs$i[pair] = none$i ? 0L : $bits;"
    (ValueEncoding.of(dataType), ValueEncoding.stored(dataType)) match {
      case (STRING, _) => s"textBytes += texts.append($isNull ? null : $value);"
      case (_, decimal: DecimalType) =>
        fixed(s"$isNull || !$value.changePrecision(${decimal.precision}, ${decimal.scale})", s"$value.toUnscaledLong()")
      case (BOOLEAN, _) => fixed(isNull, s"($value ? 1L : 0L)")
      case (FLOAT, _) => fixed(isNull, s"(long) Float.floatToRawIntBits($value)")
      case (DOUBLE, _) => fixed(isNull, s"Double.doubleToRawLongBits($value)")
      case (BYTE | SHORT | INT | LONG, _) => fixed(isNull, s"(long) $value")
      case _ => throw new IllegalArgumentException(s"A loop cannot store $dataType")
    }
  }

  private def decoded(stored: String, dataType: DataType): String = (ValueEncoding.of(dataType), ValueEncoding.stored(dataType)) match {
    case (_, decimal: DecimalType) => s"Decimal.createUnsafe($stored, ${decimal.precision}, ${decimal.scale})"
    case (BOOLEAN, _) => s"$stored != 0"
    case (FLOAT, _) => s"Float.intBitsToFloat((int) $stored)"
    case (DOUBLE, _) => s"Double.longBitsToDouble($stored)"
    case (BYTE | SHORT | INT | LONG, _) => s"(${CodeGenerator.javaType(dataType)}) $stored"
    case _ => throw new IllegalArgumentException(s"A loop cannot load $dataType")
  }

  private def made(place: String, dataType: DataType): String = (ValueEncoding.of(dataType), ValueEncoding.stored(dataType)) match {
    case (_, decimal: DecimalType) => s"decimal($place, ${decimal.precision}, ${decimal.scale})"
    case (BINARY, _) => s"binary($place)"
    case (NANOS, _) => s"(${CodeGenerator.javaType(dataType)}) time($place)"
    case _ => throw new IllegalArgumentException(s"A loop cannot load $dataType")
  }

  private def isBytes(value: Expression) = ValueEncoding.of(value.dataType).columnType == ColumnType.BYTES

  private def isText(value: Expression) = ValueEncoding.of(value.dataType) == STRING

  private def name[T](implicit of: scala.reflect.ClassTag[T]) = of.runtimeClass.getName
}
