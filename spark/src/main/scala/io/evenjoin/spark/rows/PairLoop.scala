package io.evenjoin.spark.rows

import scala.collection.compat._
import scala.jdk.OptionConverters._
import scala.util.Try

import io.evenjoin.core.batch.{Batch, Both, Column, ColumnType, LongColumn, Side}
import io.evenjoin.core.result.RowPairs
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodeGenerator, CodegenFallback}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.BinaryType

/**
 * Evaluates expressions on a list of pairs. Spark generates each expression's code, as it does for a whole stage, and
 * the loop around it reads and writes our arrays. Going through an `InternalRow` would cost ten times as much as the
 * expression. For use in one task.
 *
 * @param inputs the side and the index of each column that the code reads
 * @param nullInputs those columns, with one row of nulls
 */
final class PairLoop private (code: PairLoopCode, inputs: Seq[(Side, Int)], nullInputs: Batch, outputs: java.util.List[ColumnType]) {
  private val texts = if (outputs.contains(ColumnType.BYTES)) new TextResults else null
  private var values = Array.ofDim[Long](outputs.size, 0)
  private var nulls = Array.ofDim[Boolean](outputs.size, 0)
  private var inOrder = Array.emptyIntArray
  private var noNulls = Array.emptyBooleanArray

  /**
   * Returns a row for each pair, in a batch that is valid until the next call. If the results are texts, it stops once
   * they take [[RowBatcher.MAX_BATCH_BYTES]], and returns only the first rows.
   */
  def evaluate(pairs: RowPairs): Batch = {
    if (values(0).length < pairs.count) {
      values = Array.ofDim[Long](outputs.size, pairs.count)
      nulls = Array.ofDim[Boolean](outputs.size, pairs.count)
      noNulls = new Array(pairs.count)
    }
    val columns = inputs.zipWithIndex.map { case ((side, index), input) =>
      if (pairs.isPadding(side) || pairs.count == 0) nullInputs.column(input) else pairs.batch(side).column(index)
    }
    def rows(side: Side) = if (pairs.isPadding(side)) new Array[Int](pairs.count) else pairs.positions(side)
    if (texts != null) texts.begin(pairs.count)
    val done = code.run(columns.toArray, rows(Side.LEFT), rows(Side.RIGHT), pairs.count, values, nulls, texts)
    new Batch(done, Expressions.list[Column](if (texts != null) Seq(texts.build()) else values.indices.map(numbers(_, done))))
  }

  /** Evaluates expressions of the left side on each of its rows. A column in which no row is null says so. */
  def evaluate(rows: Batch): Batch = {
    if (inOrder.length < rows.rows) inOrder = Array.range(0, rows.rows)
    evaluate(new RowPairs(rows, inOrder, rows, inOrder, rows.rows))
  }

  /** An output column. It has no array of nulls if no row is null, which makes its readers faster. */
  private def numbers(index: Int, rows: Int) =
    new LongColumn(values(index), if (java.util.Arrays.equals(nulls(index), 0, rows, noNulls, 0, rows)) null else nulls(index))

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
  private type Sides = Both[java.util.List[Attribute]]

  /**
   * A loop for expressions that give numbers other than decimals. They may read any number or time, and compare, hash or rank
   * text and binary columns.
   */
  def of(expressions: java.util.List[Expression], sides: Sides): java.util.Optional[PairLoop] = {
    val all = Expressions.seq(expressions)
    compile(all, sides, all.forall(each => readsCheaply(each) && CodeGenerator.isPrimitiveType(each.dataType)))
  }

  /**
   * A loop that may give decimals too, and read or give text. Several expressions over text are left to Spark's
   * projection, which evaluates only once what they have in common.
   */
  def withText(expressions: java.util.List[Expression], sides: Sides): java.util.Optional[PairLoop] = {
    val all = Expressions.seq(expressions)
    def isText(value: Expression) = ValueEncoding.of(value.dataType) == ValueEncoding.STRING
    compile(all, sides, columnsOf(all).forall(each => isFixed(each) || (isText(each) && all.size == 1)))
  }

  /**
   * Empty if the expressions must be evaluated row by row: they have no generated code or too much of it, are random,
   * or call a UDF, which may be so slow that the task must check for a kill after each row.
   */
  private def compile(all: Seq[Expression], sides: Sides, typesFit: Boolean): java.util.Optional[PairLoop] = {
    val read = readBy(all)
    val isPlain = all.forall(each => each.deterministic && !each.exists(needsRows))
    val mayGenerate = SQLConf.get.getConf(SQLConf.CODEGEN_FACTORY_MODE).toString != "NO_CODEGEN"
    val inputs = read.map(column => Side.values.map(side => (side, SideLayout.indexOf(column, sides.on(side)))).find(_._2 >= 0).get)
    def generate() = Try(PairLoopCode.compile(all.map(FixedOffsetTimes.in), read, inputs.map(_._1))).toOption.flatten
    val code = if (isPlain && typesFit && mayGenerate) generate() else None
    def typesOf(values: Seq[Expression]) = ValueEncoding.columnTypes(Expressions.list(values))
    code.map(new PairLoop(_, inputs, Batch.ofNulls(typesOf(read), 1), typesOf(all))).toJava
  }

  private def readsCheaply(expression: Expression): Boolean = {
    def isCheap(parent: Expression, column: Attribute) = ValueEncoding.of(column.dataType) match {
      case ValueEncoding.OPAQUE => false
      case ValueEncoding.STRING | ValueEncoding.BINARY =>
        parent.isInstanceOf[BinaryComparison] || parent.isInstanceOf[IsNull] || parent.isInstanceOf[XxHash64] ||
        (parent.isInstanceOf[Cast] && parent.dataType == BinaryType)
      case _ => true
    }
    !expression.exists(parent => parent.children.exists {
      case column: Attribute => !isCheap(parent, column)
      case _ => false
    })
  }

  private def readBy(all: Seq[Expression]): Seq[Attribute] = all.flatMap(_.references).distinctBy(_.exprId)

  private def columnsOf(all: Seq[Expression]): Seq[Expression] = readBy(all) ++ all

  private def isFixed(value: Expression) = ValueEncoding.of(value.dataType).columnType == ColumnType.LONG

  private def needsRows(expression: Expression) = expression.isInstanceOf[CodegenFallback] || expression.isInstanceOf[UserDefinedExpression]
}
