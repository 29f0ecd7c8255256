package io.evenjoin.spark.iceberg

import org.apache.iceberg.spark.source.SparkTable
import org.apache.spark.sql.connector.catalog.Table
import scala.jdk.CollectionConverters._

private[spark] object LiveFiles {

  /** The data files and delete files of an Iceberg table's latest snapshot. */
  def of(table: Table): Seq[String] = {
    val iceberg = table.asInstanceOf[SparkTable].table
    iceberg.refresh()
    val tasks = iceberg.newScan.planFiles()
    try tasks.iterator.asScala.flatMap(task => task.file.location +: task.deletes.asScala.map(_.location)).toList
    finally tasks.close()
  }
}
