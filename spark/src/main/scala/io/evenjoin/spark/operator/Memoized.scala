package io.evenjoin.spark.operator

/**
 * An operator's RDD, made at most once. Making ours runs the join's shuffle, and an overwrite may delete the inputs
 * before it asks again. Spark 4 remembers every operator's RDD, but Spark 3.5 does not. A `lazy val` would lock the
 * operator while the shuffle runs.
 */
final class Memoized[T](make: => T) {
  lazy val value: T = make
}
