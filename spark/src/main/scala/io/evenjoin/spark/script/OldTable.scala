package io.evenjoin.spark.script

import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.storage.definition.SqlText
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command.CreateDataSourceTableCommand

/** A table in an [[OldCheckpoint]]. */
private object OldTable {

  /** Converts the text of SHOW CREATE TABLE to the definition that [[NewTable.restore]] takes. A managed table has no location there. */
  def definition(spark: ClassicSession, sql: String): String = spark.withActive {
    // Spark spells out the default collation there, and cannot read that back from the JSON of a CHAR or VARCHAR.
    val plain = sql.replaceAll(s"(${SqlText.QUOTED})| COLLATE UTF8_BINARY\\b", "$1")
    val plan = spark.sessionState.executePlan(spark.sessionState.sqlParser.parsePlan(plain), CommandExecutionMode.SKIP).analyzed
    val table = plan.asInstanceOf[CreateDataSourceTableCommand].table
    s"${table.storage.locationUri.mkString}\n${table.partitionColumnNames.size}\n${table.schema.json}"
  }
}
