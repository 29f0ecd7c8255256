package io.evenjoin.spark.rows

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodeGenerator, CodegenContext, ExprCode}
import org.apache.spark.sql.types.{DataType, IntegerType, LongType}

/**
 * A sum, difference or product of integers that fails on overflow. Spark's code allocates a closure and a boxed result
 * for each value. This calls Java's method, and leaves only an overflow to Spark's expression, for its error.
 *
 * @param ofSpark reads the two operands from a row
 */
private final case class CheckedArithmetic(left: Expression, right: Expression, method: String, ofSpark: Expression)
    extends BinaryExpression {
  override def dataType: DataType = ofSpark.dataType

  override def nullSafeEval(first: Any, second: Any): Any = ofSpark.eval(InternalRow(first, second))

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val self = context.addReferenceObj("arithmetic", this)
    val (boxed, primitive) = (CodeGenerator.boxedType(dataType), CodeGenerator.javaType(dataType))
    nullSafeCodeGen(context, result, (first, second) => s"""
      try {
        ${result.value} = java.lang.Math.$method(($primitive) ($first), ($primitive) ($second));
      } catch (ArithmeticException overflow) {
        ${result.value} = (($boxed) $self.nullSafeEval($boxed.valueOf($first), $boxed.valueOf($second))).${primitive}Value();
      }""")
  }

  override protected def withNewChildrenInternal(newLeft: Expression, newRight: Expression): CheckedArithmetic =
    copy(left = newLeft, right = newRight)
}

private object CheckedArithmetic {
  def in(expression: Expression): Expression = expression.transformUp {
    case sum: Add if isChecked(sum, sum.evalMode) => of(sum, "addExact")
    case difference: Subtract if isChecked(difference, difference.evalMode) => of(difference, "subtractExact")
    case product: Multiply if isChecked(product, product.evalMode) => of(product, "multiplyExact")
  }

  private def isChecked(arithmetic: BinaryArithmetic, mode: EvalMode.Value) =
    mode == EvalMode.ANSI && Seq[DataType](IntegerType, LongType).exists(kind => arithmetic.children.forall(_.dataType == kind))

  private def of(arithmetic: BinaryArithmetic, method: String) = {
    val operands = Seq(0, 1).map(BoundReference(_, arithmetic.dataType, nullable = false))
    CheckedArithmetic(arithmetic.left, arithmetic.right, method, arithmetic.withNewChildren(operands))
  }
}
