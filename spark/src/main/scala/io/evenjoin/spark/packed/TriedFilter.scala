package io.evenjoin.spark.packed

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Expression, Predicate, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.types.{DataType, StringType}
import org.apache.spark.unsafe.types.UTF8String
import scala.util.control.NonFatal

/**
 * Tries filters in turn on a chunk's row, before it is known whether any of its pairs reaches them. It is null if one drops the
 * row, empty if all pass it, and the error's text if one fails.
 */
private final case class TriedFilter(children: Seq[Expression]) extends Expression with CodegenFallback {
  override def dataType: DataType = StringType

  override def nullable: Boolean = true

  override def eval(row: InternalRow): Any =
    try if (children.forall(_.eval(row) == true)) UTF8String.EMPTY_UTF8 else null
    catch { case NonFatal(error) => UTF8String.fromString(error.toString) }

  override protected def withNewChildrenInternal(filters: IndexedSeq[Expression]): TriedFilter = copy(children = filters)
}

/** Raises the error of a [[TriedFilter]], for a row that is in a pair. */
private final case class RaiseIfFailed(child: Expression) extends UnaryExpression with Predicate with CodegenFallback {

  /** Spark would otherwise move it under the join. */
  override lazy val deterministic: Boolean = false

  override protected def nullSafeEval(outcome: Any): Any =
    if (outcome == UTF8String.EMPTY_UTF8) true
    else throw new EvenJoinException(ErrorCode.BAD_CONDITION, s"A filter failed on a row of the packed result: $outcome", "Guard the filter against that value.")

  override protected def withNewChildInternal(newChild: Expression): RaiseIfFailed = copy(child = newChild)
}
