package io.evenjoin.spark.projection

import scala.collection.compat._
import scala.collection.mutable

import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.result.ResultColumn
import io.evenjoin.spark.nested.LeafColumns
import io.evenjoin.spark.projection.Pipeline.{CallPython, Count, Define, Generate, Keep, LookUp}
import io.evenjoin.spark.rows.{Expressions, RepeatableValues, SideLayout, ValueEncoding}
import io.evenjoin.spark.shim.{BroadcastTable, PythonFunctions}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.python.{ArrowEvalPythonExec, BatchEvalPythonExec, EvalPythonExec}
import org.apache.spark.sql.types.{StringType, StructField, StructType}

/**
 * Turns the operators over a join into steps, each of which reads as few sides as it can.
 *
 * {{{
 *   SELECT cost * 1.1, upper(site), 'eu', l.ts - r.ts  ...  WHERE site IS DISTINCT FROM 'test'
 *
 *   step                     reads   evaluated once for each
 *   keep site ...            right   right row that is in the result
 *   add cost * 1.1           left    left row that has a partner left
 *   add upper(site)          right   right row that was kept
 *   add 'eu'                 none    task
 *   add l.ts - r.ts          both    pair
 * }}}
 *
 * A value is computed as late as it can be, after the filters that do not need it. One that is not deterministic is
 * computed once for each pair.
 */
final class ProjectionPlanner private (layouts: Both[SideLayout], leaves: LeafColumns) {
  private val columns = layouts.map[mutable.Buffer[Attribute]] { layout =>
    (Expressions.seq(layout.scanned) ++ Expressions.seq(layout.computed).map(Alias(_, "key")().toAttribute)).toBuffer
  }
  private val steps = mutable.Buffer.empty[ProjectionPlan.Step]
  private val coalescedKeys = mutable.Buffer.empty[Attribute]
  private val pending = mutable.LinkedHashMap.empty[ExprId, Alias]
  private val withOneSidedParts = new OneSidedParts(part => sidesOf(Seq(part)), part => {
    val column = Alias(part, "part")()
    pending(column.exprId) = column
    column.toAttribute
  })

  private def addIndicator(): Attribute = {
    val indicator = AttributeReference("indicator", StringType)()
    steps += new Indicator(columnTypes(Side.RIGHT))
    columns.right += indicator
    indicator
  }

  private def addCoalescedKeys(keys: Seq[(Both[Attribute], Attribute)]): Unit = if (keys.nonEmpty) {
    steps += new CoalescedKeys(Expressions.list(keys.map(_._1.map[Integer](locate(_).get.index))), columnTypes(Side.LEFT))
    columns.left ++= keys.map(_._2)
    coalescedKeys ++= keys.map(_._2)
  }

  private def add(operation: Pipeline.Operation): Unit = operation match {
    case Define(column) => pending(column.exprId) = column
    case Count(rows) => steps += new CountRows(rows)
    case Keep(conjunct) =>
      computeInputs(Seq(conjunct))
      changeRows(new RowFunction.Filter(withOneSidedParts(conjunct)))
    case CallPython(operator, udfs) =>
      computeInputs(udfs)
      val groups = udfs.zip(operator.resultAttrs).groupBy { case (udf, _) => sidesOf(Seq(udf)) }
      for ((_, group) <- inOrder(groups)) callPython(operator, group.map(_._1), group.map(_._2))
    case Generate(generator, outer, added, kept) =>
      computeInputs(generator +: kept)
      val used = AttributeSet(kept.flatMap(_.references.toSeq).flatMap(leaves.expand) ++ coalescedKeys)
      val unused = (columns.left ++ columns.right).filterNot(used.contains)
      changeRows(new Generation(generator, outer, Expressions.list(added), Expressions.list(unused)))
    case LookUp(joinType, keys, condition, table, used) =>
      val all = Expressions.list(table.output)
      changeRows(new Lookup(joinType, Expressions.list(keys), condition, new BroadcastTable(table), all, Expressions.list(used)))
  }

  /**
   * A value that is not deterministic is computed for the rows that the query gives it, before any are dropped or
   * repeated.
   */
  private def changeRows(function: RowFunction): Unit = {
    computeInputs(pending.values.filterNot(_.deterministic).map(_.toAttribute).toSeq)
    add(function)
  }

  private def callPython(operator: EvalPythonExec, udfs: Seq[PythonUDF], results: Seq[Attribute]): Unit = {
    val values = udfs.map(PythonFunctions.argumentsOf(_).map {
      case named: NamedArgumentExpression => named.value
      case value => value
    })
    // A function without arguments still needs a row for each call.
    val arguments = values.flatten.distinct.padTo(1, Literal.TrueLiteral).map(Alias(_, "argument")())
    val places = values.map(_.map(value => arguments.indexWhere(_.child == value)).toArray)
    val schema = StructType(arguments.zipWithIndex.map { case (argument, index) => StructField(s"_$index", argument.dataType) })
    val ofTheseUdfs = operator match {
      case _ if results == operator.resultAttrs => operator
      case pickled: BatchEvalPythonExec => pickled.copy(udfs = udfs, resultAttrs = results)
      case arrow: ArrowEvalPythonExec => arrow.copy(udfs = udfs, resultAttrs = results)
    }
    val inputs = Expressions.list(arguments.map(_.toAttribute))
    val side = add(new RowFunction.Columns(Expressions.list(arguments.map(_.child)), inputs), sidesOf(udfs), identity)
    steps += new PythonCall.Spec(new PythonFunctions(ofTheseUdfs, places.toArray, schema), side, inputs, Expressions.list(results))
    columns.on(side) ++= results
  }

  private def add(function: RowFunction): Unit = {
    val expressions = Expressions.seq(function.expressions)
    computeInputs(expressions)
    add(function, sidesOf(expressions), step => function match {
      case _: RowFunction.Filter if step.ofPairs => new PairCondition(step)
      case _: RowFunction.Columns if expressions.forall(_.isInstanceOf[Literal]) => new Constants.Spec(step)
      case _: RowFunction.Columns if !step.ofPairs => new ColumnLoop.Spec(step)
      case _: Generation => step
      case _ if !step.ofPairs => new CachedResults.Spec(step)
      case _ => step
    })
  }

  /** Adds a step that reads these sides, and returns the side that gets its columns. */
  private def add(function: RowFunction, sides: Set[Side], faster: RowMapper.Spec => ProjectionPlan.Step): Side = {
    val side = if (sides.size == 1) sides.head else narrowerSide
    val step = new RowMapper.Spec(function, attributes, side, sides.size > 1)
    steps += faster(step)
    columns.on(side) ++= Expressions.seq(function.output)
    side
  }

  private def inOrder[T](bySides: Map[Set[Side], T]) = bySides.toSeq.sortBy { case (sides, _) => (sides.size, sides.headOption) }

  /** Adds a step for each side, one for the literals, and last one for the pairs. */
  private def compute(all: Seq[Alias]): Unit = {
    computeInputs(all)
    val values = all.map(value => Alias(withOneSidedParts(value.child), value.name)(value.exprId))
    computeInputs(values)
    def addColumns(group: Seq[Alias]) =
      if (group.nonEmpty) add(new RowFunction.Columns(Expressions.list(group.map(_.child)), Expressions.list(group.map(_.toAttribute))))
    val (literals, others) = values.partition(_.child.isInstanceOf[Literal])
    val (ofPairs, ofRows) = inOrder(others.groupBy(value => sidesOf(Seq(value)))).partition(_._1.size > 1)
    (ofRows.map(_._2) ++ Seq(literals) ++ ofPairs.map(_._2)).foreach(addColumns)
  }

  /** Computes the pending values that these expressions read, each after those that it reads itself. */
  private def computeInputs(expressions: Seq[Expression]): Unit = {
    def inputs(of: Seq[Expression]) = of.flatMap(_.references.toSeq).distinctBy(_.exprId).flatMap(column => pending.get(column.exprId))
    if (inputs(expressions).nonEmpty) {
      computeInputs(inputs(expressions))
      val remaining = inputs(expressions)
      pending --= remaining.map(_.exprId)
      compute(remaining)
    }
  }

  private def finish(output: Seq[Expression], keepsRows: Boolean): ProjectionPlan = {
    val named = output.map {
      case column: Attribute => column
      case value => Alias(value, "value")()
    }
    pending ++= named.collect { case value: Alias => value.exprId -> value }
    computeInputs(named.map(_.toAttribute))
    steps.lastOption.collect { case last: RowMapper.Spec if extendsTiles(last) => steps(steps.size - 1) = new TileExtender.Spec(last) }
    val located = named.map(column => locate(column.toAttribute).get)
    new ProjectionPlan(Expressions.list(steps), attributes, Expressions.list(located), keepsRows)
  }

  private def extendsTiles(step: RowMapper.Spec): Boolean =
    step.ofPairs && step.function.isInstanceOf[RowFunction.Columns]

  /** The columns of a lookup's table count for nothing here: they are on no side until the lookup has run. */
  private def sidesOf(expressions: Seq[Expression]): Set[Side] =
    if (expressions.forall(_.deterministic)) expressions.flatMap(_.references).flatMap(locate).map(_.side).toSet
    else Side.values.toSet

  /**
   * The side with fewer columns. It gets the new columns that belong to neither side, because adding columns copies a
   * side's rows.
   */
  private def narrowerSide: Side = Side.values.minBy(columns.on(_).size)

  private def locate(column: Attribute): Option[ResultColumn] = Side.values
    .map(side => new ResultColumn(side, columns.on(side).indexWhere(_.exprId == column.exprId)))
    .find(_.index >= 0)

  private def attributes = columns.map[java.util.List[Attribute]](Expressions.list(_))

  private def columnTypes(side: Side) = ValueEncoding.columnTypes(attributes.on(side))
}

object ProjectionPlanner extends PredicateHelper {

  /**
   * Plans the projection, and waits for the tables that it looks up in.
   *
   * @param nodes the operators over the join, the lowest first
   * @param indicator whether the result has pandas' indicator after the columns `output`
   * @param leaves the nested columns that the layouts have as leaves. The plan says where such a column's first leaf is.
   */
  private[spark] def plan(
      layouts: Both[SideLayout],
      condition: Expression,
      nodes: Seq[SparkPlan],
      output: Seq[Attribute],
      indicator: Boolean,
      leaves: LeafColumns): ProjectionPlan = {
    val planner = new ProjectionPlanner(layouts, leaves)
    def areKeys(left: Attribute, right: Attribute) =
      Seq(left, right).map(planner.locate(_).map(_.side)) == Seq(Some(Side.LEFT), Some(Side.RIGHT)) &&
        splitConjunctivePredicates(condition).exists(_.semanticEquals(EqualTo(left, right)))
    val coalesced = mutable.LinkedHashMap.empty[Both[Attribute], Attribute]
    val pipeline = Pipeline.of(nodes, output, leaves.readingLeaves(_).transformUp {
      case key @ Coalesce(Seq(left: Attribute, right: Attribute)) if areKeys(left, right) =>
        coalesced.getOrElseUpdate(new Both(left, right), Alias(key, left.name)().toAttribute)
    })

    if (nodes.flatMap(_.expressions).exists(RepeatableValues.isRepeatable)) planner.steps += new PairsInOrder
    // These two steps look for padding, which later steps replace by rows of nulls.
    val extra = Option.when(indicator)(planner.addIndicator())
    planner.addCoalescedKeys(coalesced.toSeq)
    pipeline.operations.foreach(planner.add)
    val columns = pipeline.output.map {
      case column: Attribute => leaves.expand(column).head
      case value => value
    }
    planner.finish(columns ++ extra, keepsRows = !pipeline.operations.exists(_.isInstanceOf[Count]))
  }
}
