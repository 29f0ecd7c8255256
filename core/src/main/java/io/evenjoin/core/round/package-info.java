/**
 * The driver's side of the join: a loop of rounds, each of which routes rows through a shuffle, joins them, pads them,
 * and defers what proved too heavy. Start at {@link Rounds} for the loop and {@link Round} for one pass through it.
 *
 * <pre>
 *   who pads an unmatched row of a key that is split over tiles?     PaddingPlanner
 *   what goes to the next round, and how is it routed there?         DeferredWork, RepartitionPlanner
 *   what proves that no row was lost or doubled?                     RowAccounting
 * </pre>
 *
 * The package knows the cluster only as {@link Stages}, which Spark and the tests' simulation implement.
 */
package io.evenjoin.core.round;
