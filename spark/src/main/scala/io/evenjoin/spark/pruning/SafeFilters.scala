package io.evenjoin.spark.pruning

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.ConstraintHelper
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Restates a condition so that no reader skips a row that passes it. Readers skip files, row groups, pages and cached
 * batches by comparisons of a bare column with constants. They leave `greatest(x, x)` to Spark, so that hides a column.
 *
 * {{{
 *   hidden                                      because
 *   a comparison that NaN may pass              bounds leave NaN out, and SQL takes it for the greatest number
 *   x = 0, x <= 0 and x >= 0 on floats          bounds, dictionaries and Bloom filters tell -0.0 from 0.0, and SQL does not
 *   t < T and t <> T, between two milliseconds  Spark rounds T down for a file of milliseconds
 *   d < HUGE, d > -HUGE and d <> HUGE           Spark cuts a decimal to the bits of a narrower file
 *   text that is not UTF-8                      Spark hands it over as a Java string, which has other bytes
 *   NOT (x <=> 1)                               parquet-java takes a missing count of nulls for none
 * }}}
 */
private[spark] object SafeFilters extends PredicateHelper with ConstraintHelper {
  private val MicrosPerMilli = 1000

  /** Which values pass a comparison: those below its constants, those equal to one, and those above. */
  private final case class Passes(below: Boolean, equal: Boolean, above: Boolean) {
    def mirrored: Passes = Passes(above, equal, below)

    def negated: Passes = Passes(!below, !equal, !above)
  }

  /** @param constants without nulls. That of a subquery is not known yet. */
  private final case class Comparison(column: Expression, constants: Seq[Option[Any]], passes: Passes)

  /**
   * A condition that the same rows pass.
   *
   * @param hasStatistics whether a reader may skip rows by this column
   * @param coversNaN whether the bounds are known to be absent wherever there is a NaN
   */
  def restate(condition: Expression, hasStatistics: Attribute => Boolean, coversNaN: Boolean): Expression = {
    // As in BETWEEN: if another conjunct drops the NaNs, it does not matter who else does.
    val withoutNaN = ExpressionSet(splitConjunctivePredicates(condition).flatMap(comparison).collect {
      case Comparison(column, constants, passes) if !passes.above && constants.forall(_.exists(!isNaN(_))) => column
    })

    def safe(predicate: Expression, isNegated: Boolean): Expression = predicate match {
      case _: And | _: Or => predicate.mapChildren(safe(_, isNegated))
      case _: Not => predicate.mapChildren(safe(_, !isNegated))
      // Its correlated conjuncts become a join's condition.
      case _: SubqueryExpression | _: InSubquery => predicate.mapChildren(safe(_, isNegated = false))
      case _ =>
        comparison(predicate).filter(_.column.references.forall(hasStatistics)).fold(predicate) { case Comparison(column, constants, stated) =>
          val passes = if (isNegated) stated.negated else stated
          val nanMatters = !coversNaN && !withoutNaN.contains(column)
          if (isNegated && predicate.isInstanceOf[EqualNullSafe]) hide(column, predicate)
          else if (!constants.exists(isMisjudged(column.dataType, _, passes, nanMatters))) predicate
          else predicate match {
            // Rounding down does no harm to `<=`, so that still skips.
            case LessThan(early, late) if column.dataType == TimestampType && !isNegated => And(LessThanOrEqual(early, late), hide(column, predicate))
            case GreaterThan(late, early) if column.dataType == TimestampType && !isNegated => safe(LessThan(early, late), isNegated)
            case _ => hide(column, predicate)
          }
        }
    }

    safe(condition, isNegated = false)
  }

  /** Hides these columns in all their comparisons with constants. */
  def hideAll(condition: Expression, isHidden: Expression => Boolean): Expression = condition.transformUp { case predicate: Predicate =>
    comparison(predicate).map(_.column).filter(isHidden).fold[Expression](predicate)(hide(_, predicate))
  }

  /**
   * Puts first the tests for null that Spark derives from a filter's condition, and cannot derive from a hidden column. They keep
   * rows from conjuncts that may fail, and decide which columns are nullable, also in a stream's state.
   */
  def withNullTests(condition: Expression, restated: Expression): Expression =
    if (restated.fastEquals(condition) || !SQLConf.get.constraintPropagationEnabled) restated
    else {
      def derived(from: Expression) = constructIsNotNullConstraints(ExpressionSet(splitConjunctivePredicates(from)), Nil)
      ((derived(condition) -- derived(restated)).toSeq :+ restated).reduce(And(_, _))
    }

  def hidden(column: Expression): Expression = Greatest(Seq(column, column))

  /** Undoes the hiding, for a reader that knows more than the optimizer did. */
  def revealed(condition: Expression): Expression =
    condition.transformUp { case Greatest(Seq(column, same)) if isColumn(column) && column.semanticEquals(same) => column }

  def isFloating(dataType: DataType): Boolean = dataType == FloatType || dataType == DoubleType

  def isColumn(value: Expression): Boolean = value match {
    case field: GetStructField => isColumn(field.child)
    case _ => value.isInstanceOf[Attribute]
  }

  private def hide(column: Expression, predicate: Expression): Expression =
    predicate.mapChildren(operand => if (operand eq column) hidden(column) else operand)

  private def isMisjudged(dataType: DataType, constant: Option[Any], passes: Passes, nanMatters: Boolean): Boolean = dataType match {
    case FloatType | DoubleType =>
      nanMatters && (passes.above || constant.forall(isNaN)) || passes.equal && constant.forall(_.asInstanceOf[Number].doubleValue == 0)
    case TimestampType => passes.below && !passes.equal && constant.forall(_.asInstanceOf[Long] % MicrosPerMilli != 0)
    case decimal: DecimalType =>
      // Any narrower file has at least an int's bits, or makes Spark's reader fail.
      decimal.precision > Decimal.MAX_INT_DIGITS && (passes.below || passes.above) && constant.forall { value =>
        val unscaled = value.asInstanceOf[Decimal].toJavaBigDecimal.unscaledValue
        unscaled.bitLength >= Integer.SIZE && (if (unscaled.signum > 0) passes.below else passes.above)
      }
    case _: StringType => constant.forall(text => !UTF8String.fromString(text.toString).getBytes.sameElements(text.asInstanceOf[UTF8String].getBytes))
    // Spark gives a reader the equality of each field.
    case struct: StructType => struct.exists(field => isMisjudged(field.dataType, None, passes, nanMatters))
    case _ => false
  }

  private def isNaN(constant: Any): Boolean = PartialFunction.cond(constant) { case number: Number => number.doubleValue.isNaN }

  private def comparison(predicate: Expression): Option[Comparison] = {
    val equal = Passes(below = false, equal = true, above = false)
    val below = Passes(below = true, equal = false, above = false)
    def of(column: Expression, constants: Seq[Expression], passes: Passes) =
      if (isColumn(column) && constants.forall(isConstant)) Some(Comparison(column, constants.flatMap(valueOf), passes)) else None
    def ofBinary(passes: Passes) =
      of(predicate.children.head, predicate.children.tail, passes).orElse(of(predicate.children.last, predicate.children.init, passes.mirrored))

    predicate match {
      case _: EqualTo | _: EqualNullSafe | _: StartsWith | _: EndsWith | _: Contains => ofBinary(equal)
      case _: LessThan => ofBinary(below)
      case _: GreaterThan => ofBinary(below.mirrored)
      case _: GreaterThanOrEqual => ofBinary(below.negated)
      case _: LessThanOrEqual => ofBinary(below.mirrored.negated)
      case among: In => of(among.value, among.list, equal)
      case among: InSet => of(among.child, Nil, equal).map(_.copy(constants = among.hset.toSeq.filter(_ != null).map(Some(_))))
      case _ => None
    }
  }

  private def isConstant(value: Expression): Boolean = value.isInstanceOf[Literal] || value.isInstanceOf[PlanExpression[_]] && value.references.isEmpty && value.deterministic

  private def valueOf(constant: Expression): Seq[Option[Any]] = constant match {
    case literal: Literal => Option(literal.value).map(Some(_)).toSeq
    case _ => Seq(None)
  }
}
