package io.evenjoin.spark.packed

import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.Both
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.{FileKind, Manifest}
import io.evenjoin.storage.packed.PackedLayout
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SQLContext
import org.apache.spark.sql.sources.{BaseRelation, DataSourceRegister, RelationProvider}

/**
 * `spark.read.format("evenjoin")`: the rows of a committed result, packed or not, from the files that it lists. Spark
 * loads this class whenever it looks up any format, even on a Java that is too old for ours. So the work is done in the
 * object.
 */
class ResultSource extends RelationProvider with DataSourceRegister {
  override def shortName(): String = "evenjoin"

  override def createRelation(context: SQLContext, options: Map[String, String]): BaseRelation = ResultSource.relation(context, options)
}

private object ResultSource {
  private def relation(context: SQLContext, options: Map[String, String]): BaseRelation = {
    val spark = context.sparkSession
    val hadoop = spark.sessionState.newHadoopConfWithOptions(options)
    val folder = new Path(options.getOrElse("path", throw noPath))
    val manifest = Manifest.read(hadoop, folder)
    def table(kind: FileKind) = ListedFiles(hadoop, folder, manifest.files(kind)).relation(spark, hadoop)
    if (manifest.partitioned) {
      throw new EvenJoinException(ErrorCode.BAD_OPTION, s"$folder is partitioned.", "Read it as Parquet.")
    }
    requireNothingAdded(hadoop, folder, manifest)
    if (manifest.packed) {
      PackedRelation(table(FileKind.FLAT), Both.of(side => table(PackedLayout.chunksOf(side))))(manifest.rows)
    } else {
      table(FileKind.PLAIN)
    }
  }

  /**
   * Fails if files were appended. The manifest does not list them, so their rows would silently be
   * missing.
   */
  private def requireNothingAdded(hadoop: Configuration, folder: Path, manifest: Manifest): Unit = {
    val listed = manifest.files.asScala.map(_.name).toSet
    val names = folder.getFileSystem(hadoop).listStatus(folder).map(_.getPath.getName)
    names.find(name => !listed(name) && (FileKind.PLAIN.matches(name) || name.contains("="))).foreach { added =>
      throw new EvenJoinException(
        ErrorCode.BAD_OPTION,
        s"$folder holds $added, which its manifest does not list.",
        "If rows were appended, read the folder as Parquet; if it is packed, move them to a folder of their own.")
    }
  }

  private def noPath = new EvenJoinException(ErrorCode.BAD_OPTION, "No result is named.", "Give load() one folder.")
}
