package io.evenjoin.spark.packed

import io.evenjoin.core.batch.Both
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.{FileKind, Manifest}
import io.evenjoin.storage.packed.PackedLayout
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
    val result = ResultFolder(folder.getFileSystem(hadoop).makeQualified(folder))(manifest, hadoop)
    def table(kind: FileKind) = ListedFiles.of(result, kind).relation(spark)
    if (manifest.partitioned) {
      throw new EvenJoinException(ErrorCode.BAD_OPTION, s"$folder is partitioned.", "Read it as Parquet.")
    }
    if (manifest.packed) {
      PackedRelation(table(FileKind.FLAT), Both.of(side => table(PackedLayout.chunksOf(side))))(manifest.rows)
    } else {
      table(FileKind.PLAIN)
    }
  }

  private def noPath = new EvenJoinException(ErrorCode.BAD_OPTION, "No result is named.", "Give load() one folder.")
}
