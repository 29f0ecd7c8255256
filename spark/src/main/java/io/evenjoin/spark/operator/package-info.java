/**
 * The physical join operator, the analysis of its condition, and the policy for which joins it
 * takes. Start at {@code EvenJoinExec} and {@code JoinPolicy}.
 */
package io.evenjoin.spark.operator;
