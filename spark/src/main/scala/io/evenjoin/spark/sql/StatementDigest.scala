package io.evenjoin.spark.sql

import io.evenjoin.spark.scan.ScannedFiles
import java.nio.charset.StandardCharsets.UTF_8
import java.security.MessageDigest
import java.util.HexFormat
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{Alias, AttributeReference, Expression, ExprId, Literal, UserDefinedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, ScriptTransformation}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.types.{DataType, Metadata, ObjectType}
import scala.collection.compat._
import scala.jdk.CollectionConverters._

/**
 * Recognises a statement when it is run again, in any application. Two statements have the same
 * digest only if they have the same plan and read the same versions of the same files, and so give
 * the same rows.
 *
 * A plan has no digest if something else may decide its rows: a user's function, a random value,
 * or a source other than files. The plan's text will not do, since Spark shortens it.
 */
private object StatementDigest {

  /**
   * @param effect what the statement does with the query's rows
   * @param ignored the files that the statement itself replaces
   */
  def of(spark: SparkSession, query: LogicalPlan, effect: Seq[Any], ignored: Path => Boolean): Option[String] = {
    val whole = ScannedFiles.withoutStages(query)
    val digest = MessageDigest.getInstance("SHA-256")
    val files = ScannedFiles.of(spark, whole).asScala.map(_.describe(ignored)).toSeq
    Option.when(add(digest, Seq(effect, whole.schema, whole.canonicalized, files)))(HexFormat.of.formatHex(digest.digest))
  }

  /** Adds a part of a plan to the digest. Returns false if the part is not known to be plain data. */
  private def add(digest: MessageDigest, part: Any): Boolean = {
    def text(value: Any) = {
      digest.update(s"${String.valueOf(value).length}:$value".getBytes(UTF_8))
      true
    }
    def all(parts: Iterable[Any]) = text(parts.size) && parts.forall(add(digest, _))
    part match {
      case null | _: String | _: Number | _: Boolean | _: Char | _: Enum[_] | _: Enumeration#Value => text(part)
      case kind: DataType => text(kind.json)
      case id: ExprId => text(id.id)
      case constant: Literal => !constant.dataType.isInstanceOf[ObjectType] && text(constant.dataType.json) && text(constant.sql)
      case _: UserDefinedExpression | _: ScriptTransformation => false
      case column: AttributeReference => all(Seq(column.exprId, column.dataType))
      case alias: Alias => all(Seq(alias.exprId, alias.child))
      case expression: Expression if !expression.deterministic => false
      case table: LogicalRelation =>
        table.relation match {
          case files: HadoopFsRelation if ScannedFiles.mayChange(files.location) && isSparks(files.fileFormat) =>
            all(Seq(table.output, files.schema, files.fileFormat.toString, files.options.toSeq.sorted))
          case _ => false
        }
      case _: LeafNode => false
      case metadata: Metadata => text(metadata.json)
      case kind: Class[_] => kind.getName.startsWith(SparkPackage) && text(kind.getName)
      case optional: Option[_] => all(optional.toSeq)
      case parts: Iterable[_] => all(parts)
      case node: Product if isSparks(node) || node.getClass.getName.startsWith("scala.Tuple") =>
        text(node.getClass.getName) && all(node.productIterator.toSeq)
      case _ => false
    }
  }

  private val SparkPackage = "org.apache.spark.sql."

  private def isSparks(value: Any): Boolean = Seq(SparkPackage, "io.evenjoin.").exists(value.getClass.getName.startsWith)
}
