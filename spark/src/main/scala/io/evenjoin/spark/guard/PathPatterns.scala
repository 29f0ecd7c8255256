package io.evenjoin.spark.guard

import com.fasterxml.jackson.databind.ObjectMapper
import io.evenjoin.storage.commit.MissingFileSearch
import java.util.Collections
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength.{HARD, WEAK}
import org.apache.commons.collections4.map.ReferenceIdentityMap
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.execution.datasources.FileIndex
import scala.util.Try

/** The globs among the paths that a reader gave. Spark's index has only what they matched. */
private final case class PathPatterns(globs: Seq[String]) {

  def qualified(hadoop: Configuration): Seq[Path] =
    globs.flatMap(glob => Try(new Path(glob).getFileSystem(hadoop).makeQualified(new Path(glob))).toOption)

  /** A reader that may no longer expand a glob reads as it would without us. */
  def expand(hadoop: Configuration): Set[Path] = qualified(hadoop).flatMap { glob =>
    val files = glob.getFileSystem(hadoop)
    Try(files.globStatus(glob).toSeq.map(found => files.makeQualified(found.getPath))).getOrElse(Nil)
  }.toSet
}

private object PathPatterns {

  /** By identity, because two listings of the same paths are equal. */
  private val known = Collections.synchronizedMap(new ReferenceIdentityMap[FileIndex, PathPatterns](WEAK, HARD))

  def of(index: FileIndex, options: Map[String, String]): PathPatterns = known.computeIfAbsent(index, _ => {
    val expanded = GlobExpansions.of(index).map(_.glob.toString).distinct
    PathPatterns(if (expanded.nonEmpty) expanded else inOptions(options).filter(MissingFileSearch.isGlob))
  })

  private def inOptions(options: Map[String, String]): Seq[String] = {
    def option(name: String) = options.collectFirst { case (key, value) if key.equalsIgnoreCase(name) => value }
    def several = option("paths").flatMap(json => Try(new ObjectMapper().readValue(json, classOf[Array[String]]).toSeq).toOption)
    if (option("__globPaths__").exists(!_.equalsIgnoreCase("true"))) Nil else (several.getOrElse(Nil) ++ option("path")).distinct
  }
}
