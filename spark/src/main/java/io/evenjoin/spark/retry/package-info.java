/** Under a run id, stops the retry of a command that Spark or a table format commits, if it would lose rows. */
package io.evenjoin.spark.retry;
