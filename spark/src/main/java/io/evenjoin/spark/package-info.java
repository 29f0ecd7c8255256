/**
 * The join as a Spark extension. Start at {@code EvenJoinExtensions}, which registers the rules and
 * strategies; {@code sql.EvenJoinStrategy} plans a join, {@code operator.EvenJoinExec} is its
 * operator, and {@code execution.JoinRun} runs it.
 */
package io.evenjoin.spark;
