package io.evenjoin.spark.projection

import scala.collection.compat._

import io.evenjoin.spark.rows.Expressions
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, BoundReference, Expression, Generator, GenericInternalRow}

/**
 * A generator, such as `explode`.
 *
 * @param outer whether a row for which it gives nothing is kept, with nulls
 * @param unused the columns that no later step reads
 */
private final class Generation(
    generator: Generator,
    outer: Boolean,
    override val output: java.util.List[Attribute],
    override val unused: java.util.List[Attribute])
    extends RowFunction {

  override def expressions: java.util.List[Expression] = Expressions.list(generator.children)

  override def open(input: java.util.List[Attribute], taskIndex: Int): RowFunction.Results = new RowFunction.Results {
    // Spark has no compiled form of a generator by itself, but its arguments can be compiled.
    private val arguments = Expressions.projection(Expressions.bind(expressions, input), taskIndex)
    private val ofArguments = generator.withNewChildren(generator.children.zipWithIndex.map { case (argument, index) =>
      BoundReference(index, argument.dataType, nullable = true)
    }).asInstanceOf[Generator]
    private val asUnsafe = Expressions.projection(Expressions.bind(output, output), taskIndex)
    private val nulls = new GenericInternalRow(output.size)
    private var rows: Iterator[InternalRow] = Iterator.empty

    override def first(row: InternalRow): InternalRow = {
      rows = ofArguments.eval(arguments(row)).iterator
      if (outer && !rows.hasNext) asUnsafe(nulls) else next()
    }

    override def next(): InternalRow = if (rows.hasNext) asUnsafe(rows.next()) else null
  }
}
