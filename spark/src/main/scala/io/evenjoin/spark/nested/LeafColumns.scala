package io.evenjoin.spark.nested

import io.evenjoin.spark.rows.Expressions
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeReference, Expression, ExprId, GetStructField}
import org.apache.spark.sql.types.DataType

/**
 * Some nested columns, each with the columns that stand for it.
 *
 * @param parts by the nested column, in the order of [[NestedType]]
 */
private[spark] final case class LeafColumns(parts: Map[ExprId, Seq[Attribute]]) {
  def isEmpty: Boolean = parts.isEmpty

  def ++(other: LeafColumns): LeafColumns = LeafColumns(parts ++ other.parts)

  /** Those of which these expressions read nothing, or nothing but what [[readingLeaves]] can give them. */
  def notNeededBy(expressions: Seq[Expression]): LeafColumns =
    LeafColumns(parts -- expressions.flatMap(readingLeaves(_).references.toSeq).map(_.exprId))

  def expand(column: Attribute): Seq[Attribute] = parts.getOrElse(column.exprId, Seq(column))

  /** Replaces each field such as `device.geo.country` by its leaf's column, which is null in just the same rows. */
  def readingLeaves(expression: Expression): Expression = if (isEmpty) expression else expression.transformDown {
    case field: GetStructField if !NestedType.isNested(field.dataType) => leavesFrom(field).fold[Expression](field)(_.head)
  }

  /** The columns from a value's first leaf on, if it is one of the nested columns, or a field of a field of one. */
  private def leavesFrom(value: Expression): Option[Seq[Attribute]] = value match {
    case column: Attribute => parts.get(column.exprId)
    case field: GetStructField =>
      leavesFrom(field.child).map(_.drop(field.childSchema.take(field.ordinal).map(before => leafCount(before.dataType)).sum))
    case _ => None
  }

  private def leafCount(dataType: DataType): Int = new NestedType(dataType).presenceParts.size
}

private[spark] object LeafColumns {
  val Empty: LeafColumns = LeafColumns(Map.empty)

  /** Makes the columns that stand for a nested one. */
  def newColumns(nested: Attribute): java.util.List[Attribute] = Expressions.list[Attribute](
    Expressions.seq(new NestedType(nested.dataType).parts).map(part => AttributeReference(nested.name, part.columnType)()))

  /** @param partsOf gives none for a column that stays as it is */
  def of(columns: Seq[Attribute])(partsOf: Attribute => java.util.List[Attribute]): LeafColumns =
    LeafColumns(columns.map(column => column.exprId -> Expressions.seq(partsOf(column))).filter(_._2.nonEmpty).toMap)
}
