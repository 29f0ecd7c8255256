/**
 * Decisions that rest on estimates, made before a round's rows move: the number of buckets, the hot keys, and their
 * sub-partitions. They affect speed only. Start at {@link Planner}. What is decided afterwards, from exact counts, is
 * in the package {@code tiling}.
 */
package io.evenjoin.core.plan;
