package io.evenjoin.spark.aggregate

import io.evenjoin.core.batch.Side
import io.evenjoin.core.spec.JoinType
import io.evenjoin.spark.evidence.ShuffleSizes
import io.evenjoin.spark.plan.{JoinEligibility, JoinPolicy, JoinTypes, OnClause}
import org.apache.spark.sql.catalyst.expressions.{Expression, PredicateHelper}
import org.apache.spark.sql.catalyst.plans.logical.Join

/**
 * An aggregate over a join, and the choice between the two ways to compute it without the joined
 * rows.
 *
 * {{{
 *   AggregateInOperator   in our operator, a column at a time. Needs a side on which each key has one group.
 *   PreAggregatedJoin     in Spark's aggregates, a row at a time. For groups on both sides, and for a join of joins.
 * }}}
 */
private final class AggregateOverJoin(val spec: AggregateSpec, val join: Join, val joinType: JoinType, condition: Expression)
    extends PredicateHelper {

  private val conjuncts = splitConjunctivePredicates(condition)

  val sides: Seq[JoinSide] = Side.values.toSeq.map { side =>
    new JoinSide(side, side.of(join.left, join.right), joinType.keepsUnmatched(side.other), conjuncts, spec)
  }

  /** Whether there is evidence, or the user's word, that the join multiplies rows. */
  lazy val hasManyPairs: Boolean = JoinPolicy.reasonToAggregateFirst(join).nonEmpty

  /** Whether the operator can aggregate this join, however large it is. */
  def isSupported: Boolean = JoinEligibility.unsupported(join).isEmpty && (readsEachSideAlone || isBandJoin)

  def partialResult: Option[PartialResult] =
    if (readsEachSideAlone) inOperator.orElse(preAggregated) else if (isBandJoin) inOperator else None

  /** Sides that Spark has already shuffled would have to be shuffled again, which adaptive execution refuses. */
  private def preAggregated: Option[PartialResult] =
    if (ShuffleSizes.stageOf(join.left).isEmpty) PreAggregatedJoin.partialResult(this) else None

  private def inOperator: Option[PartialResult] =
    if (hasManyPairs && !sides.exists(_.canPushFurther)) new AggregateInOperator(this).partialResult else None

  /**
   * Whether each predicate and argument reads only one side. If not, pre-aggregation would seldom
   * reduce the rows.
   */
  private def readsEachSideAlone: Boolean = {
    val (keys, predicates) = conjuncts.partition(conjunct => sides.forall(_.keyIn(conjunct).nonEmpty))
    keys.nonEmpty && predicates.forall(readsOneSide) && aggregatesEachSideAlone
  }

  /** The operator covers a band's windows with tiles, so it need not make their pairs either. */
  private def isBandJoin: Boolean = aggregatesEachSideAlone && OnClause.of(join, condition).isKeysAndBand

  private def aggregatesEachSideAlone: Boolean = (spec.filters ++ spec.aggregates.map(_.argument)).forall(readsOneSide)

  private def readsOneSide(expression: Expression): Boolean = sides.exists(_.computes(expression))
}

private object AggregateOverJoin {
  def of(spec: AggregateSpec, join: Join): Option[AggregateOverJoin] = for {
    joinType <- JoinTypes.of(join.joinType).filter(_.emitsPairs)
    condition <- join.condition
  } yield new AggregateOverJoin(spec, join, joinType, condition)
}
