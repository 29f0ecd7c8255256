package io.evenjoin.spark.rows

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodeGenerator, CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.types.DataType
import org.apache.spark.util.LongAccumulator

/**
 * The child's value, or null if it throws; errors may be counted. It is a
 * conditional expression so that subexpression elimination does not move anything out of the `try`.
 */
final case class NullOnError(child: Expression, errors: Option[LongAccumulator]) extends UnaryExpression with ConditionalExpression {
  override def dataType: DataType = child.dataType
  override def nullable: Boolean = true
  override def alwaysEvaluatedInputs: Seq[Expression] = Nil
  override def branchGroups: Seq[Seq[Expression]] = Nil

  /** An override since Spark 4.0. */
  def withNewAlwaysEvaluatedInputs(inputs: Seq[Expression]): NullOnError = this

  /** True for the rows on which the child throws. */
  def throws: Expression = IsNull(copy(child = IsNull(child)))

  override def eval(input: InternalRow): Any =
    try child.eval(input)
    catch {
      case _: Exception =>
        errors.foreach(_.add(1L))
        null
    }

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val attempt = child.genCode(context)
    val count = errors.fold("")(context.addReferenceObj("errors", _) + ".add(1L);")
    result.copy(code = code"""
      boolean ${result.isNull} = true;
      ${CodeGenerator.javaType(dataType)} ${result.value} = ${CodeGenerator.defaultValue(dataType)};
      try {
        ${attempt.code}
        ${result.isNull} = ${attempt.isNull};
        ${result.value} = ${attempt.value};
      } catch (Exception ignored) {
        $count
      }""")
  }

  override protected def withNewChildInternal(newChild: Expression): NullOnError = copy(child = newChild)
}
