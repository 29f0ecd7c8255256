/**
 * Converts between Spark's rows and core's column batches, and evaluates Catalyst's expressions on batches.
 * {@code RowBatcher} turns rows into batches and {@code RowView} does the reverse; {@code ValueEncoding} says how each
 * type is held. Start at {@code SideLayout}, which describes one side's columns.
 */
package io.evenjoin.spark.rows;
