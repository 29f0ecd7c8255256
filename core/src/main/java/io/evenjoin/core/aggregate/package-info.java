/**
 * Partial aggregation of a join's output inside the join's tasks, so that a product is counted and summed without being
 * expanded. Start at {@link PartialAggregator}.
 */
package io.evenjoin.core.aggregate;
