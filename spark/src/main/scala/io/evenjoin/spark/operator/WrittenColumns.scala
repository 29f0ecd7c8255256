package io.evenjoin.spark.operator

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.Join

/**
 * The columns of a write, if the writer can take them straight from the join's two sides.
 *
 * @param coalescedKeys key pairs that are written as `coalesce(left, right)`, as in a full join
 *   with USING
 */
final case class WrittenColumns(columns: Seq[Attribute], coalescedKeys: Seq[(Attribute, Attribute)])

object WrittenColumns extends PredicateHelper {
  def of(list: Seq[NamedExpression], join: Join): Option[WrittenColumns] = {
    val values = list.map(trimAliases)
    val sources = values.collect {
      case plain: Attribute => (plain, None)
      case Coalesce(Seq(left: Attribute, right: Attribute))
          if areKeys(left, right, join) && !values.exists(_.semanticEquals(left)) =>
        (left, Some(right))
    }
    val merged = sources.collect { case (left, Some(right)) => left -> right }.distinct
    Option.when(sources.size == list.size && merged.distinctBy(_._1.exprId) == merged)(WrittenColumns(sources.map(_._1), merged))
  }

  private def areKeys(left: Attribute, right: Attribute, join: Join): Boolean =
    join.left.outputSet.contains(left) && join.right.outputSet.contains(right) &&
      splitConjunctivePredicates(join.condition.get).exists(_.semanticEquals(EqualTo(left, right)))
}
