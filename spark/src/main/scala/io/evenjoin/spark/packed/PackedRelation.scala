package io.evenjoin.spark.packed

import java.math.BigInteger

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.spark.execution.ClusterSize
import io.evenjoin.spark.operator.ForcedJoin
import io.evenjoin.spark.plan.EvenJoinHint
import io.evenjoin.spark.rows.Infallible
import io.evenjoin.spark.scan.RelationOfFiles
import io.evenjoin.spark.shim.Sessions
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.packed.PackedLayout
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.{Row, SparkSession, SQLContext}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, JoinHint, LogicalPlan, Project}
import org.apache.spark.sql.execution.ProjectExec
import org.apache.spark.sql.execution.datasources.{FileIndex, HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.sources.{BaseRelation, CatalystScan}
import org.apache.spark.sql.types.StructType

/**
 * A packed result as one table: its flat rows, and the join of its left and right chunks on the
 * product id. That join runs on our operator, which cuts what passes the filters into even tiles.
 *
 * {{{
 *   flat rows -----> all filters -----------------------------------+
 *   left chunks ---> the filters on left columns ---+               +--> the columns asked for
 *   right chunks --> the filters on right columns --+--> join, under the other filters
 * }}}
 */
final case class PackedRelation(flat: HadoopFsRelation, chunks: Both[HadoopFsRelation])(rows: BigInteger)
    extends BaseRelation
    with CatalystScan
    with RelationOfFiles {

  override def location: FileIndex = flat.location
  override def sqlContext: SQLContext = flat.sqlContext
  override def schema: StructType = flat.schema
  override def needConversion: Boolean = false
  override def toString: String = s"packed result of $rows rows"

  /** The expanded size, so that Spark does not take the table for small and broadcast it. */
  override def sizeInBytes: Long = (BigInt(rows) * schema.defaultSize).min(Long.MaxValue).toLong

  /** The flat rows that pass the filters. The given attributes are matched to columns by name. */
  def flatRows(columns: Seq[Attribute], filters: Seq[Expression]): LogicalPlan = scan(flat, columns, filters)

  /** The rows of the products that pass the filters, as a join of their chunks. */
  def products(columns: Seq[Attribute], filters: Seq[Expression]): Join = {
    val known = columns ++ filters.flatMap(_.references)
    val (leftFilters, others) = filters.partition(ofChunks(Side.LEFT, filters).contains)
    val (rightFilters, ofPairs) = others.partition(ofChunks(Side.RIGHT, filters).contains)
    val (left, right) = (scan(chunks.left, known, leftFilters), scan(chunks.right, known, rightFilters))
    val sameProduct: Expression = EqualTo(product(left), product(right))
    // The hint forces our operator: however small the chunks, their product must be spread over
    // tasks.
    Join(left, right, Inner, Some(ofPairs.foldLeft(sameProduct)(And)), JoinHint(Some(EvenJoinHint.Enable), None))
  }

  /**
   * The same for an aggregate, with every filter of one side on its chunks, where Spark's optimizer would put it. One that may
   * fail is only tried there, so this also returns the filters that raise such errors above the join.
   */
  def productsToAggregate(columns: Seq[Attribute], filters: Seq[Expression]): (Join, Seq[Expression]) = {
    val early = Side.values.toSeq.flatMap(ofChunks(_, filters))
    val late = Side.values.toSeq.map(side => filters.filter(reads(side)).filterNot(early.contains))
    val join = products(columns, filters.filterNot(late.flatten.contains))
    val outcomes = late.map(own => Seq(own).filter(_.nonEmpty).map(some => Alias(TriedFilter(some), "tried")()))
    val sides = join.children.zip(outcomes).map { case (chunks, own) =>
      own.foldLeft(chunks)((rows, outcome) => Filter(IsNotNull(outcome.toAttribute), Project(rows.output :+ outcome, rows)))
    }
    (join.copy(left = sides.head, right = sides.last), outcomes.flatten.map(outcome => RaiseIfFailed(outcome.toAttribute)))
  }

  override def buildScan(columns: Seq[Attribute], filters: Seq[Expression]): RDD[Row] = {
    // A session without the extension has not checked yet.
    RunningStatement.analyzed(flat.sparkSession).foreach(new KeepReadResults(flat.sparkSession))
    // Spark applies all filters again. One that it alone can evaluate may guard those after it.
    val (first, later) = filters.span(PackedRelation.canPush)
    val pushed = first ++ later.filter(Infallible(_))
    new LazyRdd[InternalRow](sqlContext.sparkContext, () => withFixedSplits.expanded(flat.sparkSession, columns, pushed)).asInstanceOf[RDD[Row]]
  }

  /**
   * A source cannot see whether a sample or an id above it depends on its rows' positions, so every scan gives a row the same one.
   * Tiles depend on the width of the rows, and so the join has all the chunks' columns.
   */
  private def expanded(spark: SparkSession, columns: Seq[Attribute], filters: Seq[Expression]): RDD[InternalRow] = spark.withActive {
    val state = spark.sessionState
    val pairs = ProjectExec(columns, ForcedJoin.of(state.executePlan(products(columns, filters))).plan)
    state.executePlan(Project(columns, flatRows(columns, filters))).toRdd ++ pairs.execute()
  }

  /** Spark would divide the files among the cores of the moment. */
  private def withFixedSplits: PackedRelation = {
    val splits = flat.sparkSession.sessionState.conf.filesMinPartitionNum
      .getOrElse(ClusterSize.firstSeen(sqlContext.sparkContext, location.rootPaths).cores)
    val spark = Sessions.withSetting(flat.sparkSession, "spark.sql.files.minPartitionNum", splits.max(1).toString)
    PackedRelation(flat.copy()(spark), chunks.map[HadoopFsRelation](_.copy()(spark)))(rows)
  }

  /** The filters to apply to a side's chunks. One that may fail must not see rows that an earlier filter would have removed. */
  private def ofChunks(side: Side, filters: Seq[Expression]): Seq[Expression] = {
    val (first, later) = filters.span(reads(side))
    first ++ later.filter(filter => reads(side)(filter) && Infallible(filter))
  }

  private def reads(side: Side)(filter: Expression): Boolean =
    filter.references.forall(column => chunks.on(side).schema.names.contains(column.name))

  private def scan(table: HadoopFsRelation, columns: Seq[Attribute], filters: Seq[Expression]): LogicalPlan = {
    val known = (columns ++ filters.flatMap(_.references)).map(column => column.name -> column.exprId).toMap
    val relation = LogicalRelation(table)
    val output = relation.output.map(column => known.get(column.name).fold(column)(column.withExprId))
    filters.foldLeft[LogicalPlan](relation.copy(output = output))((plan, filter) => Filter(filter, plan))
  }

  private def product(chunks: LogicalPlan): Attribute = chunks.output.find(_.name == PackedLayout.PRODUCT).get
}

object PackedRelation {
  private def canPush(filter: Expression): Boolean = filter.deterministic && !filter.exists {
    case _: PlanExpression[_] | _: PythonUDF => true
    case _ => false
  }
}
