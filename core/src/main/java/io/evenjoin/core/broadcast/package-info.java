/**
 * The broadcast join, in which a small side spares the large one its shuffle. This package decides when that is both
 * cheaper and even; start at {@link BroadcastPlanner}. {@code Round} runs the plan, and {@code SplitJoin} each of its
 * units.
 */
package io.evenjoin.core.broadcast;
