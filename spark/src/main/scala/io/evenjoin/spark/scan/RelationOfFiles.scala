package io.evenjoin.spark.scan

import org.apache.spark.sql.execution.datasources.FileIndex

/** A relation that reads a folder, although it is no file relation to Spark. */
private[spark] trait RelationOfFiles {
  def location: FileIndex
}
