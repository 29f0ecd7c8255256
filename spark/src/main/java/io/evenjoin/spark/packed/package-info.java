/**
 * The data source {@code evenjoin}, which reads a committed result and expands a packed one. Start
 * at {@code ResultSource}.
 */
package io.evenjoin.spark.packed;
