/**
 * The {@code join} and {@code explain} commands. Start at {@code JoinCommand}: {@code JobOptions} opens the inputs,
 * {@code JoinQuery} builds the DataFrame, and {@code JoinJob} runs and commits it.
 */
package io.evenjoin.cli.join;
