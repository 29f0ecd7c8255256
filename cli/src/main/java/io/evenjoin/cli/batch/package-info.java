/**
 * The {@code batch} command, which runs many joins in one Spark application. Start at {@code BatchCommand}.
 */
package io.evenjoin.cli.batch;
