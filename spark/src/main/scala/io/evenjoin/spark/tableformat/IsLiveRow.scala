package io.evenjoin.spark.tableformat

import org.apache.spark.sql.catalyst.expressions.{BinaryExpression, Expression, Predicate}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}

/**
 * Whether a snapshot still has a row. Deletes are an ordinary filter, so nothing takes a footer's count of rows for the
 * side's, or copies a column chunk that has a deleted row.
 *
 * @param left the file's number in `deleted`
 * @param right the row's position in the file
 */
final case class IsLiveRow(left: Expression, right: Expression, deleted: DeletedRows) extends BinaryExpression with Predicate {
  override def prettyName: String = "is_live_row"

  override protected def nullSafeEval(file: Any, row: Any): Any = !deleted.contains(file.asInstanceOf[Int], row.asInstanceOf[Long])

  override protected def doGenCode(context: CodegenContext, code: ExprCode): ExprCode = {
    val rows = context.addReferenceObj("deleted", deleted)
    defineCodeGen(context, code, (file, row) => s"!$rows.contains($file, $row)")
  }

  override protected def withNewChildrenInternal(newLeft: Expression, newRight: Expression): IsLiveRow = copy(newLeft, newRight)
}
