package io.evenjoin.spark.statement

import io.evenjoin.spark.plan.ComputedOnce
import io.evenjoin.spark.rows.NullOnError
import io.evenjoin.spark.scan.{PinnedScans, ScannedFiles}
import io.evenjoin.storage.commit.WorkId
import java.nio.charset.StandardCharsets.UTF_8
import java.security.MessageDigest
import java.util.HexFormat
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.{ExistenceJoin, JoinType}
import org.apache.spark.sql.catalyst.plans.logical.{
  Join, JoinHint, LeafNode, LocalRelation, LogicalPlan, OneRowRelation, Range, ScriptTransformation}
import org.apache.spark.sql.catalyst.trees.TreePattern.CURRENT_LIKE
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{DataType, Decimal, Metadata, ObjectType}
import org.apache.spark.unsafe.types.UTF8String
import org.slf4j.LoggerFactory
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

/**
 * Recognises a statement when it is run again, in any application. Two statements have the same digest only if they
 * have the same plan and read the same versions of the same files. The plan's text will not do, since Spark shortens
 * it.
 *
 * {{{
 *   in the plan                           in the digest
 *   plain data                            itself
 *   a random value                        its seed, if the user chose one
 *   a user's function, another source     only that it is there. No run then has the digest of another.
 * }}}
 *
 * Its ''form'' is a coarser digest, of the query before the optimizer: its operators and the user's constants, but no
 * files, no time and no function's code.
 */
private[spark] final class StatementDigest(takesRows: Boolean = true) {
  import StatementDigest._

  private val digest = MessageDigest.getInstance("SHA-256")
  private var reads = Reads.FILES

  /** Names the part that has decided [[reads]]. */
  private var cause = ""

  /**
   * Ids are numbered as they appear. Spark's canonical plan keeps some of them, and orders operands by hashes that
   * differ between runs.
   */
  private val ids = mutable.Map.empty[Product, Int]

  private def of(parts: Any*): String = {
    add(parts)
    HexFormat.of.formatHex(digest.digest)
  }

  private def addForm(plan: LogicalPlan): Unit = {
    plan match {
      case constants @ (_: LocalRelation | _: Range) => addSource(constants.asInstanceOf[LeafNode])
      case join: Join => text(nameOf(join.joinType))
      case _ => text(plan.nodeName)
    }
    plan.expressions.foreach(addForm)
    (plan.children ++ plan.subqueries).foreach(addForm)
  }

  private def addForm(expression: Expression): Unit = expression match {
    case random: ExpressionWithRandomSeed => all(random.nodeName, Some(random.seedExpression).filterNot(isDrawn).map(_.sql))
    case _: Literal | _: AttributeReference => add(expression)
    // A list that is made from a Python set has another order in each process.
    case among: In =>
      text(among.nodeName)
      (among.value +: among.list.sortBy(_.sql)).foreach(addForm)
    case variable: LeafExpression if variable.foldable && !isClock(variable) && !variable.containsPattern(CURRENT_LIKE) =>
      text(Try(variable.eval()).getOrElse(""))
    case _ =>
      text(expression.nodeName)
      expression.children.foreach(addForm)
  }

  private def addShape(plan: LogicalPlan): Unit = {
    text(Some(plan).collect { case join: Join => nameOf(join.joinType) }.getOrElse(plan.nodeName))
    plan.expressions.foreach(addShape)
    (plan.children ++ plan.subqueries).foreach(addShape)
  }

  private def addShape(expression: Expression): Unit = expression match {
    case _ if expression.foldable =>
    case column: AttributeReference => add(column.exprId)
    // Whether the analyzer has added a cast may depend on the size of a number.
    case cast: Cast => addShape(cast.child)
    case _ =>
      text(expression.nodeName)
      expression.children.foreach(addShape)
  }

  private def add(part: Any): Unit = {
    part match {
      case _: UserDefinedExpression | _: ScriptTransformation | _: CallMethodViaReflection => note(Reads.UNVERSIONED, part)
      case expression: Expression if !expression.deterministic =>
        note(Reads.CHANCE, expression.find(inner => !inner.deterministic && inner.children.forall(_.deterministic)).get)
      case _ =>
    }
    part match {
      case null | _: String | _: UTF8String | _: Number | _: Decimal | _: Boolean | _: Char | _: Enum[_] | _: Enumeration#Value =>
        text(part)
      case kind: DataType => text(kind.json)
      case id: ExprId => text(ids.getOrElseUpdate(id, ids.size))
      // Since Spark 4.0, BETWEEN and others have such ids until the optimizer rewrites them.
      case id: Product if id.productPrefix == "CommonExpressionId" && isKnown(id.getClass) => text(ids.getOrElseUpdate(id, ids.size))
      case constant: Literal if !constant.dataType.isInstanceOf[ObjectType] =>
        // A time is printed in the session's zone, in which different times may look the same.
        all(constant.dataType, SQLConf.withExistingConf(InUtc)(constant.sql))
      case column: AttributeReference => all(column.exprId, column.dataType)
      case variable: NamedLambdaVariable => all(variable.exprId, variable.dataType)
      case alias: Alias => all(alias.exprId, alias.child)
      case random: ExpressionWithRandomSeed if isDrawn(random.seedExpression) => add(random.withNewSeed(0))
      case function: Expression with UserDefinedExpression => add(function.children)
      case guarded: NullOnError => all(guarded.nodeName, guarded.child, guarded.errors.nonEmpty)
      case _: JoinHint | _: ComputedOnce.Result =>
      case leaf: LeafNode => addSource(leaf)
      case metadata: Metadata => text(metadata.json)
      case kind: Class[_] if isKnown(kind) => text(kind.getName)
      case values: Array[_] => add(values.toList)
      case optional: Option[_] => add(optional.toList)
      case parts: Iterable[_] =>
        text(parts.size)
        parts.foreach(add)
      case node: Product if isKnown(node.getClass) || node.getClass.getName.startsWith("scala.Tuple") =>
        all(node.getClass.getName, node.productIterator.toList)
      case _ => note(Reads.UNVERSIONED, part)
    }
  }

  private def addSource(leaf: LeafNode): Unit = {
    all(leaf.nodeName, leaf.output)
    (leaf, Some(leaf).collect { case table: LogicalRelation => table.relation }) match {
      case (_, Some(files: HadoopFsRelation)) if ScannedFiles.mayChange(files.location) && isKnown(files.fileFormat.getClass) =>
        all(files.schema, files.fileFormat.toString, (files.options - PinnedScans.Key).toSeq.sorted)
      case (values: LocalRelation, _) if takesRows => values.data.foreach(row => add(Literal(row, values.schema)))
      case (range: Range, _) => all(range.start, range.end, range.step)
      case (_: OneRowRelation, _) =>
      case _ => note(Reads.UNVERSIONED, leaf)
    }
  }

  private def note(found: Reads.Value, part: Any): Unit = if (found > reads) {
    reads = found
    cause = part.getClass.getName.split('.').last
  }

  private def all(parts: Any*): Unit = add(parts)

  private def text(value: Any): Unit = digest.update(s"${String.valueOf(value).length}:$value".getBytes(UTF_8))
}

private[spark] object StatementDigest {
  private val InUtc = new SQLConf().copy(SQLConf.SESSION_LOCAL_TIMEZONE -> "UTC")

  /** What a query's rows come from. Each value allows those before it. */
  private object Reads extends Enumeration {
    val FILES, CHANCE, UNVERSIONED = Value
  }

  /**
   * Equal only for runs of one plan over the same versions of the same files. The optimizer has folded the current time into
   * the plan's constants. None if the rows may also depend on something else.
   *
   * @param written the query before the optimizer
   * @param effect what the statement does with the query's rows
   * @param ignored the files that the statement itself replaces
   * @param allowsChance whether random values may differ, since any run's rows could have been another's
   */
  def ofRows(
      spark: SparkSession,
      query: LogicalPlan,
      written: Option[LogicalPlan],
      effect: Seq[Any],
      ignored: Path => Boolean,
      allowsChance: Boolean): Option[String] = {
    val whole = ScannedFiles.withoutStages(query)
    val files = ScannedFiles.of(spark, whole).asScala.map(_.describe(ignored)).toSeq
    unlessItFails {
      val coarse = new StatementDigest
      coarse.addForm(written.getOrElse(whole))
      val form = coarse.of(effect, whole.output.map(_.dataType.catalogString))
      val exact = new StatementDigest
      val text = exact.of(whole, whole.schema, form, new StatementDigest().of(files))
      Either.cond(exact.reads <= (if (allowsChance) Reads.CHANCE else Reads.FILES), text, exact.cause)
    }.toOption
  }

  /** The form of a query before the optimizer, with these further parts. */
  def formOf(written: LogicalPlan, parts: Seq[Any]): Option[String] = unlessItFails {
    val coarse = new StatementDigest
    coarse.addForm(written)
    scala.Right(coarse.of(parts))
  }.toOption

  /** Version 0.3 found the record of a run id by this digest, which is the form without constants. */
  def shapeIn03(written: LogicalPlan, change: Seq[Any]): String = unlessItFails {
    val coarsest = new StatementDigest
    coarsest.addShape(written)
    scala.Right(coarsest.of(change))
  }.getOrElse(new StatementDigest().of(change)).take(32)

  /** Left: what may keep a run of the query, with these further parts, from giving the same rows from the same files. */
  def ofRepeatable(spark: SparkSession, query: LogicalPlan, parts: Seq[Any]): Either[String, WorkId] = {
    val files = ScannedFiles.of(spark, query).asScala.map(_.describe(_ => false)).toSeq
    unlessItFails {
      val coarse = new StatementDigest(takesRows = false)
      coarse.addForm(query)
      val exact = new StatementDigest(takesRows = false)
      val rows = exact.of(query, parts, files)
      Either.cond(exact.reads == Reads.FILES, WorkId.of(coarse.of(), rows), exact.cause)
    }
  }

  /** A plan that cannot be digested is one that cannot be recognised. That is no reason to fail its statement. */
  private def unlessItFails[T](digest: => Either[String, T]): Either[String, T] =
    try digest
    catch {
      case failure @ (NonFatal(_) | _: StackOverflowError) =>
        LoggerFactory.getLogger(classOf[StatementDigest]).info("Could not digest a plan", failure)
        scala.Left(s"a part that evenjoin cannot describe (${failure.getClass.getSimpleName})")
    }

  private def isClock(part: Expression): Boolean =
    part.isInstanceOf[CurrentTimestampLike] || part.isInstanceOf[LocalTimestamp] || part.isInstanceOf[CurrentDate]

  /** Spark has no SQL for the join that it makes of a subquery under OR. */
  private def nameOf(kind: JoinType): String = if (kind.isInstanceOf[ExistenceJoin]) "EXISTENCE" else kind.sql

  /**
   * Whether the seed was drawn at random. Spark and PySpark draw a seed of 64 bits where the user gives none, and users
   * choose small ones.
   */
  private def isDrawn(seed: Expression): Boolean = seed match {
    case Literal(value: Long, _) => !value.isValidInt
    case _ => false
  }

  private def isKnown(kind: Class[_]): Boolean = Seq("org.apache.spark.", "io.evenjoin.").exists(kind.getName.startsWith)
}
