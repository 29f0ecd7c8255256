package io.evenjoin.spark.iceberg

import io.evenjoin.storage.commit.Loads
import org.apache.iceberg.{DataOperations, Snapshot, SnapshotSummary}
import org.apache.iceberg.spark.source.SparkTable
import org.apache.iceberg.util.SnapshotUtil
import org.apache.spark.sql.connector.catalog.Table
import scala.jdk.CollectionConverters._

/** The files of the snapshots on an Iceberg table's main branch. A position is a time, since a snapshot may expire. */
private[spark] final class IcebergLoads(ofSpark: Table) extends Loads {
  private val table = ofSpark.asInstanceOf[SparkTable].table

  override def position: String = snapshots.find(changesFiles).fold("")(_.timestampMillis.toString)

  override def since(position: String): java.util.List[Loads.File] =
    snapshots.takeWhile(position.isEmpty || _.timestampMillis > position.toLong).filter(_.operation != DataOperations.REPLACE)
      .flatMap(_.addedDataFiles(table.io).asScala)
      .map(file => new Loads.File(table.specs.get(file.specId).partitionToPath(file.partition), file.location)).asJava

  override def fileCount: Long = snapshots.headOption.flatMap(last => Option(last.summary)).flatMap(_.asScala.get(SnapshotSummary.TOTAL_DATA_FILES_PROP)).fold(0L)(_.toLong)

  override def isPartitionedBy(columns: java.util.List[String]): Boolean =
    columns.asScala.forall(column => table.spec.fields.asScala.exists(field => column.equalsIgnoreCase(table.schema.findColumnName(field.sourceId))))

  /** A DELETE that finds no rows commits a snapshot too. */
  private def changesFiles(snapshot: Snapshot): Boolean = Option(snapshot.summary).forall(_.keySet.asScala.exists(_.matches("(added|deleted|removed)-.*")))

  /** The newest comes first. */
  private def snapshots = {
    table.refresh()
    SnapshotUtil.currentAncestors(table).asScala.toList
  }
}
