/**
 * Recognises a statement when it is run again, and compares the rows of two of its runs. Start at {@code
 * StatementDigest}.
 */
package io.evenjoin.spark.statement;
