package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.{EvenJoinExec, ForcedJoin, JoinPolicy, PlannedJoin, WrittenColumns}
import org.apache.spark.sql.catalyst.expressions.{AliasHelper, NamedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project}
import org.apache.spark.sql.types.StructType

/** The query under a write, as one of our joins and the columns that are written of it. */
final case class WrittenJoin(join: Join, selection: WrittenColumns) {
  def planned(schema: StructType, operator: EvenJoinExec): PlannedJoin = PlannedJoin.of(schema, ForcedJoin.of(operator, selection))

  def text: String = s"${join.joinType.sql} JOIN ON ${join.condition.get.sql}"
}

object WrittenJoin extends AliasHelper {

  /**
   * The query's join, or why our writer cannot take its rows.
   *
   * @param columns the written columns, in terms of the query's output
   */
  def of(columns: Seq[NamedExpression], query: LogicalPlan): Either[String, WrittenJoin] = query match {
    case project: Project => of(columns.map(replaceAliasButKeepName(_, getAliasMap(project))), project.child)
    case join: Join if JoinPolicy.fallbackReasonUnderOurWrite(join).isEmpty =>
      WrittenColumns.of(columns, join).map(WrittenJoin(join, _)).toRight("it computes columns after the join")
    case _: Join => Left("the join directly under it runs on Spark's operator")
    case _ => Left("it is not directly over the join")
  }
}
