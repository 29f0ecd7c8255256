package io.evenjoin.spark.packed

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.{FileKind, Manifest}
import io.evenjoin.storage.table.TableFiles
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import scala.jdk.CollectionConverters._

/** The folder of a committed result, with the manifest that it had when it was loaded. */
private final case class ResultFolder(path: Path)(@transient val manifest: Manifest, @transient val hadoop: Configuration) {

  /** Lists the manifest's files, by name. Fails if one is missing, or if there is other data, whose rows would be left out. */
  def list(): Map[String, FileStatus] = {
    val present = path.getFileSystem(hadoop).listStatus(path).map(file => file.getPath.getName -> file).toMap
    val listed = manifest.files.asScala.filterNot(file => FileKind.NOTICE.matches(file.name)).map { file =>
      file.name -> present.get(file.name).filter(_.getLen == file.bytes).getOrElse {
        throw new EvenJoinException(
          ErrorCode.MISSING_INPUT,
          s"$path lacks the file ${file.name} of ${file.bytes} bytes that its manifest lists.",
          "Restore the file. If the result was just overwritten, load it again.")
      }
    }.toMap
    for ((name, entry) <- present if !listed.contains(name) && isData(name) && (entry.isDirectory || entry.getLen > 0)) {
      throw new EvenJoinException(
        ErrorCode.BAD_OPTION,
        s"$path holds $name, which its manifest does not list.",
        "If rows were appended to an ordinary result, read the folder as Parquet. Otherwise move that file to another folder.")
    }
    listed
  }

  private def isData(name: String): Boolean = (TableFiles.isVisible(name) && !FileKind.NOTICE.matches(name)) || FileKind.isPacked(name)
}
