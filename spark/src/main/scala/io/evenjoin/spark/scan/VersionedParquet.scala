package io.evenjoin.spark.scan

import io.evenjoin.storage.scan.FooterCache
import io.evenjoin.storage.version.FileVersions
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType

/**
 * Spark's Parquet format, which also checks that each file that it opens has the expected version.
 *
 * @param footers the footers of these file versions that the driver has read already
 * @param stored is told of the footers that our reader's scans read
 */
final class VersionedParquet(
    @transient val versions: FileVersions,
    @transient val footers: FooterCache,
    @transient private val schemas: FileSchemas,
    @transient val stored: StoredSchemas)
    extends ParquetFileFormat {
  def this(versions: FileVersions, footers: FooterCache) = this(versions, footers, FileSchemas.Uniform, new StoredSchemas)

  override def supportBatch(spark: SparkSession, schema: StructType): Boolean = !schemas.needCasts(schema) && super.supportBatch(spark, schema)

  override def buildReaderWithPartitionValues(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): PartitionedFile => Iterator[InternalRow] = {
    val open = schemas.reader(requiredSchema, partitionSchema, filters) { (columns, offered) =>
      TrustedPushdown.reader(spark, offered, options, hadoop) {
        super.buildReaderWithPartitionValues(spark, dataSchema, partitionSchema, columns, _, options, _)
      }
    }
    VersionCheck.around(open, versions, spark, options, hadoop)
  }
}
