package io.evenjoin.spark.aggregate

import io.evenjoin.core.batch.Side
import io.evenjoin.core.spec.JoinType
import io.evenjoin.spark.operator.{EvenJoinNode, JoinPolicy}
import org.apache.spark.sql.catalyst.expressions.{Expression, PredicateHelper}
import org.apache.spark.sql.catalyst.plans.logical.Join

/**
 * A question about a join, and the choice between the two ways to answer it without the pairs.
 *
 * {{{
 *   Folding           in our operator, a column at a time. Only one side may tell a key's rows apart.
 *   JoinOfSummaries   in Spark's aggregates, a row at a time. For groups on both sides, for a join of joins, and for a
 *                     join that stays Spark's.
 * }}}
 */
private final class AggregateOverJoin(val question: AggregateSpec, val join: Join, val joinType: JoinType, condition: Expression)
    extends PredicateHelper {

  private val conjuncts = splitConjunctivePredicates(condition)

  val sides: Seq[JoinSide] = Side.values.toSeq.map { side =>
    new JoinSide(side, side.of(join.left, join.right), joinType.keepsUnmatched(side.other), conjuncts, question)
  }

  def isOurs: Boolean = JoinPolicy.objection(join).isEmpty

  private def parts: Option[PartialResult] =
    if (readsEachSideAlone) folded.orElse(PreAggregatedJoin.parts(this)) else None

  private def folded: Option[PartialResult] = if (isOurs && !sides.exists(_.hidesProduct)) new AggregateInOperator(this).parts else None

  /** Rows that a test or a measure takes in pairs seldom agree, so grouping them would only cost time. */
  private def readsEachSideAlone: Boolean = {
    val (keys, tests) = conjuncts.partition(conjunct => sides.forall(_.keyIn(conjunct).nonEmpty))
    keys.nonEmpty && (tests ++ question.filters ++ question.measures.map(_.argument))
      .forall(expression => sides.exists(_.computes(expression)))
  }
}

private object AggregateOverJoin {
  def parts(question: AggregateSpec, join: Join): Option[PartialResult] = for {
    joinType <- EvenJoinNode.typeOf(join.joinType).filter(_.emitsPairs)
    condition <- join.condition
    parts <- new AggregateOverJoin(question, join, joinType, condition).parts
  } yield parts
}
