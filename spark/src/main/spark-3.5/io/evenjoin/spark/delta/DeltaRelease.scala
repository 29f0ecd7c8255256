package io.evenjoin.spark.delta

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.expressions.{Expression, If, Literal}
import org.apache.spark.sql.types.{DataType, NullType}
import org.apache.spark.sql.{Dataset, SparkSession}
import org.apache.spark.sql.delta.DeltaLog
import org.apache.spark.sql.delta.actions.Metadata
import org.apache.spark.sql.delta.constraints.{CheckDeltaInvariant, Constraint, Constraints}
import org.apache.spark.sql.delta.sources.DeltaSQLConf

/** Delta for Spark 3.5. The file of this name in `src/main/spark-4.x` says what each member is for. */
private object DeltaRelease {
  type Data = Dataset[_]

  val Versions: Seq[String] = Seq("3.3.")

  def prefixLength(spark: SparkSession, metadata: Metadata): Int =
    spark.sessionState.conf.getConf(DeltaSQLConf.DATA_SKIPPING_STRING_PREFIX_LENGTH)

  def validate(spark: SparkSession, constraints: Seq[Constraint], log: DeltaLog, metadata: Metadata): Unit = ()

  /** Delta 3 keeps the columns that its error shows outside the check's children, where no plan would bind them. */
  def asExpression(check: CheckDeltaInvariant): Expression = check.constraint match {
    case constraint: Constraints.Check =>
      val (names, columns) = check.columnExtractors.toList.unzip
      If(check.child, Literal(null), Violation(constraint, names, columns))
    case _ => check
  }
}

/** Throws Delta's error for a row that violates a constraint. */
private final case class Violation(constraint: Constraint, names: Seq[String], children: Seq[Expression])
    extends Expression with CodegenFallback {
  override def dataType: DataType = NullType
  override def nullable: Boolean = true

  override def eval(row: InternalRow): Any = {
    val values = children.map(column => Literal(column.eval(row), column.dataType))
    CheckDeltaInvariant(Literal.FalseLiteral, names.zip(values).toMap, constraint).eval(row)
  }

  override protected def withNewChildrenInternal(newChildren: IndexedSeq[Expression]): Violation = copy(children = newChildren)
}
