/**
 * Which joins evenjoin takes: the hints, the rules that tag a query, the analysis of a condition, and the
 * policy. Start at {@code JoinPolicy}.
 */
package io.evenjoin.spark.plan;
