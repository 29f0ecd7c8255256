package io.evenjoin.spark.evidence

import scala.collection.compat._
import scala.collection.mutable

/**
 * The hashed keys of a sample of one side of a join. A table is read in evenly spaced slices, and some rows of each are
 * kept:
 *
 * {{{
 *   table     [=====..............=====..............=====..............]       = is read
 *   sample     x  x                x x                x  x                      x is kept
 * }}}
 *
 * In a sorted table, a key can fill one slice and yet be rare. So what is seen in only one slice counts for the rows
 * that were read, and only the rest is scaled up to the table.
 *
 * A side that is aggregated or deduplicated has one row for each group. Only the groups that the sample met once can
 * stand for groups that it missed (Good and Turing), so only they are entries. The others count as themselves.
 *
 * @param entries sorted; each is a key's hash, with the number of its slice in the lowest bits
 * @param readScale the rows that were read, for each row that was kept
 * @param tableScale the table's rows, for each row that was kept
 * @param repeated by key, the groups that the sample met more than once
 */
private final class SampledKeys private (
    private val entries: Array[Long],
    readScale: Double,
    private val tableScale: Double,
    repeated: Map[Long, SampledKeys.Repeated]) {
  import SampledKeys._

  private val isWholeTable = tableScale <= 1

  /** The estimated rows of each key that was seen often enough for an estimate. */
  private val frequent: Map[Long, Double] = {
    val scaled = keys.filter(key => key.slices.length >= MinHits).map { key =>
      val inOneSlice = key.slices.groupBy(identity).values.map(_.length).max
      key.hash -> (inOneSlice * readScale + (key.slices.length - inOneSlice) * tableScale)
    }.toMap
    scaled ++ repeated.collect { case (hash, groups) if groups.count >= MinHits =>
      val once = slicesOf(hash).length.toDouble
      hash -> (groups.count + scaled.getOrElse(hash, once).min(once + groups.missed(once)))
    }
  }

  val hasRepeatedKey: Boolean = keys.exists(key => key.slices.length > 1 && key.hash != NullKey)

  def rows: Double = entries.length * tableScale + repeated.values.map(_.count).sum

  /** A cache, because adaptive execution plans each join again after every stage of its query. */
  private val joined = java.util.Collections.synchronizedMap(new java.util.WeakHashMap[SampledKeys, java.lang.Double])

  /** A key that is not frequent counts only as often as it was seen. */
  private def rowsOf(hash: Long): Double = frequent.getOrElse(hash, slicesOf(hash).length.toDouble)

  /**
   * Scales up the pairs between the two samples, which also shows a large product of many small keys. Each slice's
   * pairs with its most similar slice are left out: sorted tables, or the two sides of a self-join, meet there more
   * often than by chance.
   */
  private def pairsWith(right: SampledKeys): Double = {
    val met = Array.ofDim[Long](MaxSlices, MaxSlices)
    for (key <- keys if key.hash != NullKey) {
      val partners = right.slicesOf(key.hash)
      if (partners.nonEmpty) for ((l, lefts) <- counted(key.slices); (r, rights) <- counted(partners)) met(l)(r) += lefts * rights
    }
    val pairs = met.map(slice => if (isWholeTable || right.isWholeTable) slice.sum else slice.sum - slice.max).sum
    if (pairs < MinHits * MinHits) 0 else pairs * tableScale * right.tableScale
  }

  private def keys: Iterator[Key] = new Iterator[Key] {
    private var first = 0

    override def hasNext: Boolean = first < entries.length

    override def next(): Key = {
      val key = Key(entries(first) & ~SliceMask, slicesFrom(first))
      first += key.slices.length
      key
    }
  }

  private def slicesOf(hash: Long): Array[Int] = {
    var (low, high) = (0, entries.length)
    while (low < high) {
      val middle = (low + high) >>> 1
      if (entries(middle) < hash) low = middle + 1 else high = middle
    }
    if (low < entries.length && (entries(low) & ~SliceMask) == hash) slicesFrom(low) else Array.emptyIntArray
  }

  private def slicesFrom(first: Int): Array[Int] = {
    var end = first + 1
    while (end < entries.length && (entries(end) & ~SliceMask) == (entries(first) & ~SliceMask)) end += 1
    Array.tabulate(end - first)(index => (entries(first + index) & SliceMask).toInt)
  }
}

private object SampledKeys {
  val MaxSlices = 32
  private val SliceMask: Long = MaxSlices - 1

  /** Stands for every key that has a null, and so matches nothing. */
  val NullKey = 0L

  /** With fewer sampled rows, a key's estimate could well be three times too high. */
  private val MinHits = 8

  /** A kept row: the hash of its key, and that of the columns by which the side is deduplicated, if it is. */
  final case class Row(key: Long, group: Option[Long])

  /** A key, and the slice of each of its kept rows. */
  private final case class Key(hash: Long, slices: Array[Int])

  /**
   * Those of one key's groups that the sample met more than once.
   *
   * @param twice those met exactly twice, in two slices. Neighbouring rows meet more often than by chance.
   */
  final case class Repeated(count: Int, twice: Int) {

    /** Chao's estimate of the groups that the sample missed, from those that it met once and twice. */
    def missed(once: Double): Double = if (twice < MinHits) Double.PositiveInfinity else once * once / (2.0 * twice)
  }

  /** How often the sample met one group. */
  private final class Group(val key: Long, val firstSlice: Int, var lastSlice: Int = 0, var hits: Int = 0)

  def of(slices: Seq[Seq[Row]], readScale: Double, tableScale: Double): SampledKeys = {
    val (entries, groups) = (mutable.ArrayBuilder.make[Long], mutable.LongMap.empty[Group])
    for ((slice, number) <- slices.zipWithIndex; row <- slice) row.group match {
      case None => entries += row.key & ~SliceMask | number
      case Some(hash) =>
        val group = groups.getOrElseUpdate(hash, new Group(row.key & ~SliceMask, number))
        group.lastSlice = number
        group.hits += 1
    }
    // If the sample is the whole table, no group stands for others.
    val (once, again) = groups.values.partition(_.hits == 1 || tableScale <= 1)
    once.foreach(group => entries += group.key | group.firstSlice)
    val repeated = again.groupBy(_.key).map { case (key, its) =>
      key -> Repeated(its.size, its.count(group => group.hits == 2 && group.firstSlice != group.lastSlice))
    }
    new SampledKeys(entries.result().sorted, readScale, tableScale, repeated)
  }

  /** Each side is the union of some samples' tables. A key counts at least once on each. */
  def joined(left: Seq[SampledKeys], right: Seq[SampledKeys]): Evidence = {
    def rowsOf(side: Seq[SampledKeys], hash: Long) = side.map(_.rowsOf(hash)).sum.max(1)
    val heavy = (left ++ right).flatMap(_.frequent.keys).distinct.map {
      case NullKey => KeyRows(rowsOf(left, NullKey) + rowsOf(right, NullKey), 1)
      case hash => KeyRows(rowsOf(left, hash), rowsOf(right, hash))
    }
    val pairs = for (one <- left; other <- right) yield one.joined.computeIfAbsent(other, _ => Double.box(one.pairsWith(other))).doubleValue
    Evidence("a sample", (left ++ right).map(_.rows).sum, heavy.map(_.pairs).sum.max(pairs.sum), heavy)
  }

  private def counted(slices: Array[Int]): Map[Int, Long] = slices.toSeq.groupMapReduce(identity)(_ => 1L)(_ + _)
}
