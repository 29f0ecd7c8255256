package io.evenjoin.spark.scan

import io.evenjoin.spark.rows.JavaSerialized
import io.evenjoin.storage.version.{FileVersion, FileVersions}
import java.io.Closeable
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.SparkException
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.{FileSourceOptions, InternalRow}
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.util.SerializableConfiguration
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Try}

/** Makes a reader of Spark's compare a file's version once it has opened the file, or has failed to. */
private[spark] final class VersionCheck private (
    expected: Broadcast[VersionCheck.BroadcastVersions],
    hadoop: Broadcast[SerializableConfiguration],
    mayBeMissing: Boolean)
    extends Serializable {

  private def open[T](file: Path)(reader: => T): T = {
    val opened = Try(reader)
    Try(compare(file)) match {
      case Failure(changed) =>
        opened.collect { case rows: Closeable => rows.close() }
        // Under ignoreCorruptFiles, Spark would skip the file for any unchecked exception.
        throw new SparkException(changed.getMessage, changed)
      case _ => opened.get
    }
  }

  /** For a reader that has found the file by itself. One that is new may have come later, or else with another folder. */
  def ofListed(file: Path): Unit = {
    val versions = expected.value.versions
    val known = if (versions.find(file).isPresent) Seq(file) else versions.byPath.keySet.asScala.filter(_.getParent == file.getParent)
    known.foreach(open(_)(()))
  }

  private def compare(file: Path): Unit = expected.value.versions.find(file).ifPresent { version =>
    val now = FileVersion.of(file, hadoop.value.value)
    // A change of times alone is left to the check before the commit, which can start the write over.
    if (!(mayBeMissing && now.isMissing) && !version.isSameFileAs(now)) version.require(file, now)
  }
}

private[spark] object VersionCheck {
  type Reader = PartitionedFile => Iterator[InternalRow]

  def apply(spark: SparkSession, versions: FileVersions, hadoop: Configuration, mayBeMissing: Boolean): VersionCheck = new VersionCheck(
    spark.sparkContext.broadcast(new BroadcastVersions(new JavaSerialized(versions))),
    spark.sparkContext.broadcast(new SerializableConfiguration(hadoop)),
    mayBeMissing)

  def around(open: Reader, versions: FileVersions, spark: SparkSession, options: Map[String, String], hadoop: Configuration): Reader = {
    val check = VersionCheck(spark, versions, hadoop, new FileSourceOptions(options).ignoreMissingFiles)
    file => check.open(file.toPath)(open(file))
  }

  /** The versions, deserialised once on each executor. */
  final class BroadcastVersions(serialized: JavaSerialized[FileVersions]) extends Serializable {
    @transient lazy val versions: FileVersions = serialized.deserialize()
  }
}
