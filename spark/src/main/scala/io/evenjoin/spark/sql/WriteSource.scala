package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.WholeStatements
import io.evenjoin.storage.parquet.FileOptions
import org.apache.spark.sql.catalyst.expressions.NamedExpression
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.execution.SparkPlan

/** The query under our write: a [[WrittenJoin]], whose tiles reach the writer whole, or else [[WrittenRows]]. */
trait WriteSource {
  def query: LogicalPlan

  /** The join by which the manifest describes the result. */
  def join: Join

  /** The write's operator, with the plan of the query under it. */
  def operator(direct: DirectWrite): SparkPlan

  /** Keeps what was decided of its joins, if the query is planned again. */
  def keep(): Unit

  def fileOptions(asked: FileOptions): FileOptions = asked

  /** It names only columns, since a constant may be a cipher's key or a salt. */
  def text: String = s"${join.joinType.sql} JOIN on ${join.condition.get.references.toSeq.map(_.sql).mkString(", ")}"
}

object WriteSource {

  /** The write of some columns of a query, or why it falls back to Spark. */
  def of(columns: Seq[NamedExpression], query: LogicalPlan): Either[Fallback, WriteSource] =
    WrittenJoin.of(columns, query).left.flatMap { why =>
      (if (WholeStatements.areTaken) WrittenRows.of(columns, query) else None).getOrElse(Left(why))
    }
}
