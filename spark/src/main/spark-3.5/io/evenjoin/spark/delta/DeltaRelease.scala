package io.evenjoin.spark.delta

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import java.time.ZoneId
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.expressions.{Expression, If, Literal}
import org.apache.spark.sql.types.{DataType, NullType, TimestampType}
import org.apache.spark.sql.{Dataset, SparkSession}
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.delta.{DeltaLog, OptimisticTransactionImpl}
import org.apache.spark.sql.delta.actions.{AddFile, Metadata}
import org.apache.spark.sql.delta.constraints.{CheckDeltaInvariant, Constraint, Constraints}
import org.apache.spark.sql.delta.sources.DeltaSQLConf

/** Delta for Spark 3.5. The file of this name in `src/main/spark-4.x` says what each member is for. */
private object DeltaRelease {
  type Data = Dataset[_]

  /** Delta 3's writer prints a partition's timestamp in the session's zone, and parses it in the JVM's. Its log does not say which those were. */
  trait Guards extends OptimisticTransactionImpl {
    override def filterFiles(partitions: Set[Map[String, String]]): Seq[AddFile] = {
      val conf = SparkSession.active.sessionState.conf
      val shifts = metadata.partitionSchema.exists(_.dataType == TimestampType) && conf.getConf(DeltaSQLConf.UTC_TIMESTAMP_PARTITION_VALUES) &&
        DateTimeUtils.getZoneId(conf.sessionLocalTimeZone).getRules != ZoneId.systemDefault.getRules
      if (shifts && !snapshot.allFiles.where("path RLIKE '[.-]c[0-9]{3}[.]'").isEmpty) {
        throw new EvenJoinException(
          ErrorCode.UNSUPPORTED_WRITE,
          s"Delta ${io.delta.VERSION} shifts the timestamps of partitions if the session's time zone is not the JVM's, " +
            s"so this overwrite of ${deltaLog.dataPath} could keep old rows. Nothing was committed.",
          "Check the table's timestamps, and run the statement with the same zone for both.")
      }
      super.filterFiles(partitions)
    }
  }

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
