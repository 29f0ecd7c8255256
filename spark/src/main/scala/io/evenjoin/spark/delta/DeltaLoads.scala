package io.evenjoin.spark.delta

import io.evenjoin.storage.commit.Loads
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.delta.DeltaLog
import org.apache.spark.sql.delta.actions.AddFile
import scala.jdk.CollectionConverters._

/** The files in a Delta table's log. A position has the table's id, since the versions of a new table start again. */
private[spark] final class DeltaLoads(spark: SparkSession, root: Path, options: Map[String, String]) extends Loads {
  private lazy val snapshot = DeltaLog.forTable(spark, root, options).update()

  override def position: String = s"${snapshot.metadata.id} ${snapshot.version}"

  override def since(position: String): java.util.List[Loads.File] = {
    val first = if (position.startsWith(s"${snapshot.metadata.id} ")) position.split(' ').last.toLong + 1 else 0L
    val actions = if (first > snapshot.version) Iterator.empty else snapshot.deltaLog.getChanges(first).flatMap(_._2)
    actions.collect { case file: AddFile if file.dataChange =>
      new Loads.File(file.partitionValues.toList.map { case (column, value) => getPartitionPathString(column, value) }.sorted.mkString("/"), file.path)
    }.toList.asJava
  }

  override def fileCount: Long = snapshot.numOfFiles

  override def isPartitionedBy(columns: java.util.List[String]): Boolean =
    columns.asScala.forall(column => snapshot.metadata.partitionColumns.exists(column.equalsIgnoreCase))
}
