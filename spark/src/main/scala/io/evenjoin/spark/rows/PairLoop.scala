package io.evenjoin.spark.rows

import scala.collection.compat._
import scala.jdk.OptionConverters._
import scala.util.Try

import io.evenjoin.core.batch.{Batch, Both, Column, ColumnType, LongColumn, Side}
import io.evenjoin.core.result.RowPairs
import io.evenjoin.spark.rows.ValueEncoding._
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.expressions.codegen.Block.BlockHelper
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{DataType, DecimalType}

/**
 * Evaluates expressions of fixed-width columns on a list of pairs. Spark generates each expression's code, as it does for a
 * whole stage, and the loop around it reads and writes our arrays. A row between the two would cost ten times the expression.
 * For use in one task.
 *
 * @param inputs the side and the index of each column that the code reads
 */
final class PairLoop private (code: PairLoop.Code, inputs: Seq[(Side, Int)], outputs: Int) {
  private var values = Array.ofDim[Long](outputs, 0)
  private var nulls = Array.ofDim[Boolean](outputs, 0)

  /** Returns a row for each pair, in a batch that is valid until the next call. */
  def evaluate(pairs: RowPairs): Batch = {
    if (values(0).length < pairs.count) {
      values = Array.ofDim[Long](outputs, pairs.count)
      nulls = Array.ofDim[Boolean](outputs, pairs.count)
    }
    val columns = inputs.map { case (side, index) =>
      if (pairs.isPadding(side) || pairs.count == 0) PairLoop.Null else pairs.batch(side).column(index).asInstanceOf[LongColumn]
    }
    def rows(side: Side) = if (pairs.isPadding(side)) new Array[Int](pairs.count) else pairs.positions(side)
    code.run(columns.map(_.values).toArray, columns.map(_.nulls).toArray, rows(Side.LEFT), rows(Side.RIGHT), pairs.count, values, nulls)
    new Batch(pairs.count, Expressions.list[Column](values.indices.map(index => new LongColumn(values(index), nulls(index)))))
  }

  /** Moves the pairs for which its one expression is true to the front, and returns their number. */
  def retain(pairs: RowPairs): Int = {
    evaluate(pairs)
    val (isTrue, left, right) = (values(0), pairs.leftRows, pairs.rightRows)
    var kept = 0
    var pair = 0
    while (pair < pairs.count) {
      left(kept) = left(pair)
      right(kept) = right(pair)
      kept += isTrue(pair).toInt
      pair += 1
    }
    kept
  }
}

object PairLoop {
  abstract class Code {
    def run(
        inputs: Array[Array[Long]],
        inputNulls: Array[Array[Boolean]],
        leftRows: Array[Int],
        rightRows: Array[Int],
        count: Int,
        outputs: Array[Array[Long]],
        outputNulls: Array[Array[Boolean]]): Unit
  }

  private val Null = new LongColumn(Array(0L), Array(true))

  /**
   * Empty if the expressions must be evaluated row by row: they read or give other types, have no generated code or too
   * much of it, are random, or call a UDF, which may be so slow that a killed task must look up after each row.
   */
  def of(expressions: java.util.List[Expression], sides: Both[java.util.List[Attribute]]): java.util.Optional[PairLoop] = {
    val all = Expressions.seq(expressions)
    val read = all.flatMap(_.references).distinctBy(_.exprId)
    val isPlain = all.forall(each => each.deterministic && !each.exists(needsRows))
    val fits = (read ++ all).forall(each => ValueEncoding.of(each.dataType).columnType == ColumnType.LONG) &&
      all.forall(each => CodeGenerator.isPrimitiveType(each.dataType))
    val mayGenerate = SQLConf.get.getConf(SQLConf.CODEGEN_FACTORY_MODE).toString != "NO_CODEGEN"
    val inputs = read.map(column => Side.values.map(side => (side, SideLayout.indexOf(column, sides.on(side)))).find(_._2 >= 0).get)
    val code = if (isPlain && fits && mayGenerate) Try(compile(all, read, inputs.map(_._1))).toOption.flatten else None
    code.map(new PairLoop(_, inputs, all.size)).toJava
  }

  private def needsRows(expression: Expression) = expression.isInstanceOf[CodegenFallback] || expression.isInstanceOf[UserDefinedExpression]

  private def compile(expressions: Seq[Expression], read: Seq[Attribute], sides: Seq[Side]): Option[Code] = {
    val context = new CodegenContext
    context.INPUT_ROW = null
    context.currentVars = read.indices.map(i => ExprCode(JavaCode.isNullVariable(s"inputIsNull$i"), JavaCode.variable(s"input$i", read(i).dataType)))
    val loads = read.indices.map { i =>
      val row = sides(i).of("leftRows[pair]", "rightRows[pair]")
      s"""boolean inputIsNull$i = inputNulls$i != null && inputNulls$i[$row];
         |${CodeGenerator.javaType(read(i).dataType)} input$i = ${decoded(s"inputs$i[$row]", read(i).dataType)};""".stripMargin
    }
    val stores = expressions.zipWithIndex.map { case (expression, i) =>
      val result = Expressions.bind(expression, Expressions.list(read)).genCode(context)
      code"""${result.code}
            |outputNulls$i[pair] = ${result.isNull};
            |outputs$i[pair] = ${result.isNull} ? 0L : ${encoded(result.value.toString, expression.dataType)};""".stripMargin
    }
    def arrays(name: String, count: Int) =
      (0 until count).map(i => s"long[] ${name}s$i = ${name}s[$i]; boolean[] ${name}Nulls$i = ${name}Nulls[$i];").mkString("\n")
    val source = s"""
      public Object generate(Object[] references) { return new Loop(references); }

      class Loop extends ${classOf[Code].getCanonicalName} {
        private final Object[] references;
        ${context.declareMutableStates()}

        Loop(Object[] references) {
          this.references = references;
          ${context.initMutableStates()}
        }

        public void run(long[][] inputs, boolean[][] inputNulls, int[] leftRows, int[] rightRows, int count, long[][] outputs, boolean[][] outputNulls) {
          ${arrays("input", read.size)}
          ${arrays("output", expressions.size)}
          for (int pair = 0; pair < count; pair++) {
            ${loads.mkString("\n")}
            ${stores.mkString("\n")}
          }
        }

        ${context.declareAddedFunctions()}
      }"""
    val (generated, sizes) = CodeGenerator.compile(new CodeAndComment(source, context.getPlaceHolderToComments()))
    Option.when(sizes.maxMethodCodeSize <= CodeGenerator.DEFAULT_JVM_HUGE_METHOD_LIMIT)(generated.generate(context.references.toArray).asInstanceOf[Code])
  }

  private def decoded(stored: String, dataType: DataType): String = (ValueEncoding.of(dataType), ValueEncoding.stored(dataType)) match {
    case (_, decimal: DecimalType) => s"Decimal.createUnsafe($stored, ${decimal.precision}, ${decimal.scale})"
    case (BOOLEAN, _) => s"$stored != 0"
    case (FLOAT, _) => s"Float.intBitsToFloat((int) $stored)"
    case (DOUBLE, _) => s"Double.longBitsToDouble($stored)"
    case _ => s"(${CodeGenerator.javaType(dataType)}) $stored"
  }

  private def encoded(value: String, dataType: DataType): String = ValueEncoding.of(dataType) match {
    case BOOLEAN => s"($value ? 1L : 0L)"
    case FLOAT => s"(long) Float.floatToRawIntBits($value)"
    case DOUBLE => s"Double.doubleToRawLongBits($value)"
    case _ => s"(long) $value"
  }
}
