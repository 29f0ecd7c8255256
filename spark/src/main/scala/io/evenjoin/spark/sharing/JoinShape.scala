package io.evenjoin.spark.sharing

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.spec.JoinType
import io.evenjoin.spark.band.AsOf
import io.evenjoin.spark.input.FileSide
import io.evenjoin.spark.operator.{EvenJoinExec, PlannedJoin, ProjectedJoin}
import io.evenjoin.spark.plan.OnClause
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.scan.{ScannedFiles, VersionedFormat}
import io.evenjoin.spark.write.VersionedRelation
import org.apache.spark.sql.catalyst.expressions.{Left => _, Right => _, _}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.execution.{FileSourceScanExec, SparkPlan}
import scala.collection.concurrent.TrieMap

/**
 * A join in terms that can be compared with those of another: a column of a table has the same id in every shape.
 *
 * @param keys the equalities between the sides
 * @param predicates the rest of the ON clause
 * @param evaluated what its projection evaluates
 */
final class JoinShape private (
    private[sharing] val operator: EvenJoinExec,
    private[sharing] val sides: Both[JoinShape.Input],
    private[sharing] val keys: Seq[Expression],
    private[sharing] val predicates: Seq[Expression],
    private[sharing] val evaluated: Seq[Expression]) {

  def joinType: JoinType = operator.joinType

  /** Equal for joins that read the same versions of the same files, and have the same key. */
  val tablesAndKey: AnyRef = (sides.map[Any](_.version), JoinShape.meaning(keys))

  /** Equal for those of them that have the same filters and predicates, and so the same pairs and unmatched rows. */
  val restriction: AnyRef = (sides.map[Any](side => JoinShape.meaning(side.filters)), JoinShape.meaning(predicates))

  /** Such as "clicks and impressions on device_id". */
  override def toString: String = {
    val names = keys.flatMap(_.references.map(_.name)).distinct
    s"${sides.left.name} and ${sides.right.name} on ${names.mkString(", ")}"
  }
}

object JoinShape extends PredicateHelper {
  /**
   * One side.
   *
   * @param table the partitions that it reads, with all columns
   * @param version equal only if the tables have the same rows
   * @param columns those that the join's own batches begin with
   */
  private[sharing] final case class Input(name: String, table: LogicalPlan, version: Any, filters: Seq[Expression], columns: Seq[Attribute])

  private val ids = TrieMap.empty[(Side, Int), ExprId]

  /** The join's shape, or why it must run by itself. */
  def of(join: PlannedJoin): Either[String, JoinShape] = {
    val operator = join.projected.operator
    if (join.isPacked) Left("its result is packed")
    else if (AsOf.isIn(operator.condition)) Left("it is an as-of join")
    else if (join.projected.plan.exists(needsItsOwnRun)) Left("it has a lookup, a subquery, a UDF or a random value")
    else for (left <- input(operator, Side.LEFT); right <- input(operator, Side.RIGHT)) yield shape(join.projected, new Both(left, right))
  }

  private[sharing] def meaning(conjuncts: Seq[Expression]): Set[Expression] = conjuncts.map(_.canonicalized).toSet

  private def needsItsOwnRun(node: SparkPlan): Boolean = node.isInstanceOf[BroadcastHashJoinExec] ||
    node.expressions.exists(each => !each.deterministic || Expressions.callsUdf(each) || each.exists(_.isInstanceOf[PlanExpression[_]]))

  private def shape(join: ProjectedJoin, sides: Both[Input]): JoinShape = {
    val operator = join.operator
    val common = AttributeMap((operator.left.output ++ operator.right.output).zip(sides.left.columns ++ sides.right.columns))
    val condition = renamed(operator.condition, common)
    val predicates = Expressions.seq(new OnClause(condition, sides.map(side => Expressions.list(side.columns))).predicates)
    val keys = splitConjunctivePredicates(condition).filterNot(predicates.contains)
    // Spark's optimizer adds these to some types of join and not to others. They change no result.
    val needless = meaning(keys.collect { case equal: EqualTo => equal.children }.flatten.map(IsNotNull(_)))
    val plain = Both.of[Input] { side =>
      val input = sides.on(side)
      if (operator.joinType.keepsUnmatched(side)) input
      else input.copy(filters = input.filters.filterNot(each => needless(each.canonicalized)))
    }
    val evaluated = join.evaluated.map(_.transformUp { case column: Attribute => common.getOrElse(column, column) })
    new JoinShape(operator, plain, keys, predicates, evaluated)
  }

  private def input(operator: EvenJoinExec, side: Side): Either[String, Input] = {
    val plan = operator.sides.on(side)
    val found = for {
      files <- FileSide.of(plan, droppedIfNull = Nil)
      table = withCommonIds(LogicalRelation(files.scan.relation), side)
      common <- wholeColumns(files.scan, table)
      if plan.output.map(files.origin).forall(common.contains)
      selected = files.scan.partitionFilters.map(renamed(_, common))
      partitions = selected.reduceOption(And).fold[LogicalPlan](table)(Filter(_, table))
      version <- versionOf(files.scan, partitions, selected)
    } yield Input(
      files.scan.relation.location.rootPaths.headOption.fold("nothing")(_.toUri.getPath),
      partitions,
      version,
      files.conjuncts.map(renamed(_, common)),
      plan.output.map(column => common(files.origin(column))))
    found.toRight(s"its ${side.toString.toLowerCase} side is more than a filtered table of files")
  }

  private def withCommonIds(table: LogicalRelation, side: Side): LogicalRelation =
    table.copy(output = table.output.zipWithIndex.map { case (column, index) =>
      column.withExprId(ids.getOrElseUpdate((side, index), NamedExpression.newExprId))
    })

  /**
   * The table's column for each of the scan's. None if the scan has metadata columns, or only some fields of a struct.
   */
  private def wholeColumns(scan: FileSourceScanExec, table: LogicalRelation): Option[AttributeMap[Attribute]] = {
    val pairs = scan.output.flatMap { own =>
      table.output.find(column => column.name == own.name && column.dataType == own.dataType).map(own -> _)
    }
    Some(AttributeMap[Attribute](pairs)).filter(_ => pairs.size == scan.output.size)
  }

  private def versionOf(scan: FileSourceScanExec, partitions: LogicalPlan, selected: Seq[Expression]): Option[Any] = {
    val relation = scan.relation
    val files = Some(relation.location).collect {
      case table: VersionedRelation => (table.version, meaning(selected))
      case index if ScannedFiles.mayChange(index) =>
        (index.rootPaths, Expressions.seq(ScannedFiles.of(relation.sparkSession, partitions)).flatMap(_.describe(_ => false)))
    }
    files.map((_, relation.schema, relation.options.toMap.filter(decidesRows), VersionedFormat.plainOf(relation.fileFormat).getClass))
  }

  /**
   * Whether a scan's option may change its rows. Those that choose files or pin versions do not count, since the files
   * and versions are compared themselves.
   */
  private def decidesRows(option: (String, String)): Boolean =
    !s"${option._1}=${option._2}".matches("(?is)(paths?|mergeSchema|evenjoin\\.(versioned|pinned))=.*|ignore(Missing|Corrupt)Files=false")

  private def renamed(expression: Expression, columns: AttributeMap[Attribute]): Expression =
    expression.transformUp { case column: Attribute => columns(column) }
}
