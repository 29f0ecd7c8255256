/** Under a run id, records the commands that Spark or a table format commits, so that a retry leaves them out. */
package io.evenjoin.spark.retry;
