package io.evenjoin.spark.operator

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.result.ResultColumn
import io.evenjoin.spark.input.PlanInput
import io.evenjoin.spark.nested.{LeafColumns, LeafOperands, NestedType}
import io.evenjoin.spark.rows.{Expressions, Operands, SideLayout}
import io.evenjoin.spark.scan.ParquetScan
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}

/**
 * One run of the operator in which nested columns travel as their leaves, from our reader to our writer. Only the footers
 * tell which of them our reader can take, so it holds the inputs that it was planned for.
 *
 * @param opened none if it does not run, but gets its rows from a shared join
 */
private[spark] final class LeafJoin private (opened: Option[Both[PlanInput]], val leaves: LeafColumns, val operands: Operands) {

  def inputs: Both[PlanInput] = opened.getOrElse(throw new IllegalStateException("Only a shared join has these leaves"))

  /** Where the first leaf of each such column is. */
  def firstLeaves: java.util.List[ResultColumn] = Expressions.list(for {
    side <- Side.values.toSeq
    index <- leaves.parts.values.map(parts => SideLayout.indexOf(parts.head, operands.layouts.on(side).scanned)) if index >= 0
  } yield new ResultColumn(side, index))
}

private object LeafJoin {

  /**
   * None if no column can travel so.
   *
   * @param evaluatedAbove all expressions between the operator and the writer
   */
  def of(operator: EvenJoinExec, evaluatedAbove: => Seq[Expression]): Option[LeafJoin] = for {
    _ <- operator.children.flatMap(_.output).find(column => NestedType.isNested(column.dataType))
    if ParquetScan.readsLeaves(operator.conf)
    inputs = operator.openInputs()
    leaves = (inputs.left.leaves ++ inputs.right.leaves).notNeededBy(LeafOperands.valuesUsedBy(operator.operands) ++ evaluatedAbove)
    if !leaves.isEmpty
  } yield new LeafJoin(Some(inputs), leaves, LeafOperands.of(operator.operands, leaves))

  /** For rows that a shared join gives with these columns as leaves. */
  def shared(operator: EvenJoinExec, columns: Seq[Attribute]): LeafJoin = {
    val leaves = LeafColumns.of(columns)(LeafColumns.newColumns)
    new LeafJoin(None, leaves, LeafOperands.of(operator.operands, leaves))
  }
}
