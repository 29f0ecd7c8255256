package io.evenjoin.spark.band

import io.evenjoin.core.spec.TieOrder
import io.evenjoin.core.spec.TieOrder.Values
import io.evenjoin.spark.rows.{SideLayout, ValueEncoding}
import io.evenjoin.spark.shim.SinceSpark40
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.DataType

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

/**
 * Marks the conjunct by which a join is an as-of join: a left row keeps only the partner that is nearest in this
 * inequality. It is added after the optimizer, whose rules would take it for an ordinary condition, and only our
 * operator can evaluate it.
 *
 * @param ties an order of right columns. After it, the partner with the greatest values wins, column by column.
 */
final case class AsOf(inequality: Expression, ties: Seq[SortOrder]) extends Predicate with Unevaluable {
  override def children: Seq[Expression] = inequality +: ties

  override def nullable: Boolean = true

  override def toString: String = s"as of $inequality"

  override def sql: String = s"AS OF ${inequality.sql}"

  /** The operand of the right side. */
  def rightValue(bound: Inequality): Expression = inequality match {
    case Ordered(lesser, greater, _) => bound.lesser.of(greater, lesser)
    case _ => throw new IllegalStateException(s"$inequality is no inequality")
  }

  /**
   * The whole order of ties, over the columns of the right side's batches. Those that have no order in SQL come last,
   * by their bytes.
   *
   * @param exact the column with the [[rightValue]], if rows with other values can tie in the bound
   */
  def tieOrder(layout: SideLayout, bound: Inequality, exact: java.util.Optional[Expression]): TieOrder = {
    val nearestFirst = exact.toScala.toList.map(SortOrder(_, bound.lesser.of[SortDirection](Ascending, Descending)))
    val greatestFirst = layout.scanned.asScala.toList.sortBy(column => !AsOf.canOrder(column.dataType)).map(SortOrder(_, Descending))
    new TieOrder(new java.util.ArrayList((nearestFirst ++ ties ++ greatestFirst).map { order =>
      val column = SideLayout.indexOf(order.child, layout.columns)
      new TieOrder.Part(column, AsOf.valuesOf(order.dataType), !order.isAscending, order.nullOrdering == NullsFirst)
    }.asJava))
  }

  override protected def withNewChildrenInternal(changed: IndexedSeq[Expression]): AsOf =
    AsOf(changed.head, changed.tail.map(_.asInstanceOf[SortOrder]))
}

object AsOf {

  /** Whether the operator orders ties of this type as SQL does. */
  def canOrder(dataType: DataType): Boolean = ValueEncoding.of(dataType) != ValueEncoding.OPAQUE && SinceSpark40.isBinaryStable(dataType)

  def isIn(condition: Expression): Boolean = condition.exists(_.isInstanceOf[AsOf])

  private def valuesOf(dataType: DataType): Values = ValueEncoding.of(dataType) match {
    case ValueEncoding.FLOAT => Values.FLOAT
    case ValueEncoding.DOUBLE => Values.DOUBLE
    case ValueEncoding.WIDE_DECIMAL | ValueEncoding.NANOS => Values.WIDE_INTEGER
    case ValueEncoding.STRING | ValueEncoding.BINARY | ValueEncoding.OPAQUE => Values.BYTES
    case ValueEncoding.BOOLEAN | ValueEncoding.BYTE | ValueEncoding.SHORT | ValueEncoding.INT | ValueEncoding.LONG | ValueEncoding.DECIMAL =>
      Values.INTEGER
  }
}
