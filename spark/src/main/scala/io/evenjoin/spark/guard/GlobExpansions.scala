package io.evenjoin.spark.guard

import io.evenjoin.spark.shim.GlobHook
import io.evenjoin.storage.commit.MissingFileSearch
import java.util.Collections
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength.{HARD, WEAK}
import org.apache.commons.collections4.map.ReferenceIdentityMap
import org.apache.hadoop.fs.{FileSystem, Path}
import org.apache.spark.sql.execution.datasources.FileIndex
import org.slf4j.LoggerFactory
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

/**
 * Remembers from which glob each root of an index has come, and what that glob could match before Spark expanded it. A path
 * that was there before and is there afterwards is not new, so if Spark has missed it, an overwrite had set it aside.
 */
private[spark] object GlobExpansions extends GlobHook.Listener {

  /** It must not refer to Spark's matches, which would keep them alive. */
  private[guard] final class Expansion(val glob: Path, unmatched: Set[Path], matched: Set[String]) {

    /** Whether this path, which the glob matches now, may have been away only while Spark went by. */
    def mayHaveMissed(path: Path): Boolean = RestorePaths.isIn(unmatched)(path) && !matched(path.toString)
  }

  /** By identity: an index has as its roots the very objects that the expansion gave. */
  private val byMatch = Collections.synchronizedMap(new ReferenceIdentityMap[Path, Expansion](WEAK, HARD))

  def watch(): Unit =
    try GlobHook.install(this)
    catch {
      case NonFatal(failure) =>
        LoggerFactory.getLogger(getClass).warn("On this Spark, evenjoin checks a glob only if it is the one path of a read.", failure)
    }

  private[spark] def of(index: FileIndex): Seq[Expansion] = index.rootPaths.flatMap(root => Option(byMatch.get(root))).distinct

  override def around(files: FileSystem, glob: Path, expand: () => List[Path]): List[Path] = {
    val before = Try(MissingFileSearch.presentAlong(files.getConf, glob).asScala.toSet).getOrElse(Set.empty[Path])
    val matches = expand()
    val unmatched = before -- matches
    val expansion = new Expansion(glob, unmatched, if (unmatched.isEmpty) Set.empty else matches.map(_.toString).toSet)
    matches.foreach(byMatch.put(_, expansion))
    matches
  }
}
