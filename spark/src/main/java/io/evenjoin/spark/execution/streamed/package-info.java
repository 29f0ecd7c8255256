/**
 * The path of a join that streams one side past a table of the other. Start at {@code StreamedJoin}.
 */
package io.evenjoin.spark.execution.streamed;
