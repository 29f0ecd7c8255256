package io.evenjoin.spark.evidence

import java.math.MathContext
import java.util.Locale
import scala.collection.compat._

/** The estimated rows of one key on the two sides of a join. */
final case class KeyRows(left: Double, right: Double) {
  def pairs: Double = left * right
}

/**
 * Estimates of a join's size and of its heaviest keys.
 *
 * @param source where they come from, as the subject of a sentence
 * @param pairs the pairs of rows with equal keys
 */
final case class Evidence(source: String, inputRows: Double, pairs: Double, heavyKeys: Seq[KeyRows]) {
  import Evidence._

  /** A key whose pairs alone are many, and outnumber the join's input rows by the given factor. */
  def keyWithLargeProduct(minPairs: Long, factor: Int): Option[String] =
    heavyKeys.maxByOption(_.pairs).filter(key => isLarge(key.pairs, minPairs, factor)).map(describe)

  def keyWithMorePairsThan(limit: Long): Option[String] = heavyKeys.maxByOption(_.pairs).filter(_.pairs > limit).map(describe)

  /** Like [[keyWithLargeProduct]], for all keys together. */
  def largeProduct(minPairs: Long, factor: Int): Option[String] =
    Option.when(isLarge(pairs, minPairs, factor))(s"$source shows about ${rounded(pairs)} pairs from ${rounded(inputRows)} rows")

  /**
   * A key for which one task of Spark's would take longer than the whole join should on all cores.
   *
   * @param triesAllPairs false for a join that is done with a row at its first partner
   */
  def skewedKey(minPairs: Long, cores: Long, triesAllPairs: Boolean): Option[String] = {
    def tried(pairs: Double) = if (triesAllPairs) pairs else 0
    def workOf(key: KeyRows) = work(key.left + key.right, tried(key.pairs))
    val limit = math.max(minPairs.toDouble, work(inputRows, tried(pairs)) / cores)
    heavyKeys.maxByOption(workOf).filter(workOf(_) > limit).map(describe)
  }

  def roundedPairs: String = rounded(pairs)

  /** Whether any of the above could still hold after a filter, which only removes rows. */
  def couldReach(minPairs: Long): Boolean = pairs > minPairs || heavyKeys.exists(key => work(key.left + key.right, key.pairs) > minPairs)

  private def isLarge(pairs: Double, minPairs: Long, factor: Int) = pairs > math.max(minPairs.toDouble, inputRows * factor)

  private def describe(key: KeyRows) = s"$source shows a key with about ${rounded(key.left)} x ${rounded(key.right)} rows"
}

private object Evidence {

  /** Spark's join fetches and sorts one row in about the time that it makes this many pairs. */
  private val PairsPerInputRow = 16

  private def work(inputRows: Double, pairs: Double) = inputRows * PairsPerInputRow + pairs

  private def rounded(number: Double) = "%,.0f".formatLocal(Locale.US, BigDecimal(number).round(new MathContext(2)).toDouble)
}
