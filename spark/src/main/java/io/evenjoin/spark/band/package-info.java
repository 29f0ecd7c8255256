/**
 * Finds the band in a join's condition, however it is spelt. Start at {@code BandFinder}; {@code ImpliedBounds} turns
 * differences and disjunctions into bounds, and {@code AsOf} marks the inequality of an as-of join.
 */
package io.evenjoin.spark.band;
