/** Chooses which rows of a join are routed, and what becomes of the others. Start at {@code JoinPlan}. */
package io.evenjoin.spark.execution.plan;
