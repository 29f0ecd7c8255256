package io.evenjoin.spark.scan

import java.io.File
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import scala.collection.mutable
import scala.util.Try

/** Tells where paths lie, behind the mount table of a viewfs and behind local links. */
private[spark] final class RealPaths(hadoop: => Configuration) {
  private val mounted = mutable.Map.empty[Path, Path]

  def ofFolder(folder: Path): Path = RealPaths.withoutLinks(withoutMounts(folder))

  /** A mount table is asked once for each folder, since it also asks the name node. */
  def ofFile(file: Path): Path =
    RealPaths.withoutLinks(if (RealPaths.isMounted(file)) new Path(withoutMounts(file.getParent), new Path(null, null, file.getName)) else file)

  private def withoutMounts(folder: Path): Path =
    if (!RealPaths.isMounted(folder)) folder
    else mounted.getOrElseUpdate(folder, Try(folder.getFileSystem(hadoop).resolvePath(folder)).getOrElse(folder))
}

private[spark] object RealPaths {
  def withoutLinks(path: Path): Path =
    if (path.toUri.getScheme != "file") path else Try(new Path("file", null, new File(path.toUri.getPath).getCanonicalPath)).getOrElse(path)

  def isMounted(path: Path): Boolean = path.toUri.getScheme == "viewfs"
}
