package io.evenjoin.spark.sql

import io.evenjoin.spark.rows.JavaSerialized
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.PythonFunctions
import io.evenjoin.storage.commit.InPlaceOutput.Digest
import java.nio.charset.StandardCharsets.UTF_8
import java.security.MessageDigest
import java.util.HexFormat
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, ScriptTransformation}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.types.{DataType, Metadata, ObjectType, TimestampNTZType, TimestampType}
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * Recognises a statement when it is run again, in any application. Two statements have the same digest only if they have the same
 * plan and read the same versions of the same files. The plan's text will not do, since Spark shortens it.
 *
 * {{{
 *   in the plan                          in the digest                          repeatable
 *   plain data                           itself                                 yes
 *   a user's function                    its code and the values that it holds  no
 *   a random value                       its seed, if the user chose one        no
 *   the current instant                  how the query computes it              no
 *   a date or text made of that instant  itself: another day, another statement no
 *   a source other than files            there is no digest
 * }}}
 *
 * @param readsClock whether the optimizer has put the current time into the plan
 */
private final class StatementDigest(readsClock: Boolean) {
  import StatementDigest._

  private val digest = MessageDigest.getInstance("SHA-256")
  private var repeatable = true

  private def of(plan: LogicalPlan, others: Any*): Option[Digest] =
    Try(steady(plan).canonicalized).toOption.filter(add(_) && all(others)).map(_ => new Digest(HexFormat.of.formatHex(digest.digest), repeatable))

  /** Replaces what differs from run to run. That must come first, since Spark orders the operands of AND and the like by their hashes. */
  private def steady(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries { case node =>
    node.transformExpressionsUp {
      case constant: Literal if readsClock && isInstant(constant) => varying(Literal(1L, constant.dataType))
      case random: ExpressionWithRandomSeed if isDrawn(random.seedExpression) => varying(random.withNewSeed(0))
      case udf: ScalaUDF => varying(SerializedUdf(HexFormat.of.formatHex(new JavaSerialized(udf.function).bytes), udf.dataType, udf.children))
    }
  }

  private def varying[T](part: T): T = {
    repeatable = false
    part
  }

  /** Adds a part of a plan to the digest. Returns false if the part is of no known kind. */
  private def add(part: Any): Boolean = part match {
    case null | _: String | _: Number | _: Boolean | _: Char | _: Enum[_] | _: Enumeration#Value => text(part)
    case kind: DataType => text(kind.json)
    case id: ExprId => text(id.id)
    case constant: Literal => !constant.dataType.isInstanceOf[ObjectType] && text(constant.dataType.json) && text(constant.sql)
    case column: AttributeReference => all(Seq(column.exprId, column.dataType))
    case alias: Alias => all(Seq(alias.exprId, alias.child))
    case udf: PythonUDF => all(varying(Seq(PythonFunctions.pickled(udf), udf.evalType, udf.dataType, udf.children)))
    case _: ScriptTransformation => false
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
      repeatable &&= !mayVary(node)
      text(node.getClass.getName) && all(node.productIterator.toSeq)
    case _ => false
  }

  private def all(parts: Iterable[Any]): Boolean = text(parts.size) && parts.forall(add)

  private def text(value: Any): Boolean = {
    digest.update(s"${String.valueOf(value).length}:$value".getBytes(UTF_8))
    true
  }
}

private object StatementDigest {
  private val SparkPackage = "org.apache.spark.sql."

  /**
   * @param effect what the statement does with the query's rows
   * @param ignored the files that the statement itself replaces
   */
  def of(spark: SparkSession, query: LogicalPlan, effect: Seq[Any], ignored: Path => Boolean): Option[Digest] = {
    val whole = ScannedFiles.withoutStages(query)
    val files = ScannedFiles.of(spark, whole).asScala.map(_.describe(ignored)).toSeq
    val written = RunningStatement.analyzed(spark).toSeq.flatMap(_.collectWithSubqueries { case node => node.expressions }.flatten)
    val readsClock = written.exists(_.exists(isClock))
    new StatementDigest(readsClock).of(whole, effect, whole.schema, files, if (readsClock) written.flatMap(constants) else Nil)
  }

  private final case class SerializedUdf(function: String, dataType: DataType, children: Seq[Expression]) extends Expression with Unevaluable {
    override def nullable: Boolean = true

    override protected def withNewChildrenInternal(newChildren: IndexedSeq[Expression]): Expression = copy(children = newChildren)
  }

  private def isClock(part: Expression): Boolean = part.isInstanceOf[CurrentTimestampLike] || part.isInstanceOf[LocalTimestamp]

  /** The query's words for all that the optimizer may have folded into an instant. */
  private def constants(expression: Expression): Seq[String] = expression.collect {
    case constant: Literal => constant.sql
    case time if time.references.isEmpty && time.exists(isClock) => time.sql
  }

  /** A time of whole seconds was written or rounded by the user, who tells one run from the next by it. */
  private def isInstant(constant: Literal): Boolean = constant match {
    case Literal(micros: Long, TimestampType | TimestampNTZType) => micros % 1000000 != 0
    case _ => false
  }

  /** Spark and PySpark draw a seed of 64 bits where the user gives none, and users choose small ones. */
  private def isDrawn(seed: Expression): Boolean = seed match {
    case Literal(value: Long, _) => !value.isValidInt
    case _ => false
  }

  private def mayVary(node: Product): Boolean = node match {
    case expression: Expression => !expression.deterministic || expression.isInstanceOf[UserDefinedExpression]
    case _ => false
  }

  private def isSparks(value: Any): Boolean = Seq(SparkPackage, "io.evenjoin.").exists(value.getClass.getName.startsWith)
}
