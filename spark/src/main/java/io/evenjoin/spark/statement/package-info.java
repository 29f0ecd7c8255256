/** Knows the running statement: its run id, and the digest by which a rerun recognises its work. Start at {@code RunStatement}. */
package io.evenjoin.spark.statement;
