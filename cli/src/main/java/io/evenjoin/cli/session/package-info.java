/**
 * Configures, starts and stops the Spark application of a command. Start at {@code Session} and {@code SparkSettings}.
 */
package io.evenjoin.cli.session;
