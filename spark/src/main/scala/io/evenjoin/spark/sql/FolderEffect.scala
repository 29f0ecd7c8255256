package io.evenjoin.spark.sql

/**
 * What a write does to its folder, given its save mode and what the folder holds.
 *
 * @param description for the plan, with what a reader may see meanwhile
 */
private sealed abstract class FolderEffect(val description: String, val isInPlace: Boolean = false) {
  import FolderEffect._

  def overwrites: Boolean = this != Append

  def onObjectStore: String = this match {
    case Create(_) => "not atomic: a reader may get only some of the files, and after a crash until the statement is run again"
    case Append => "not atomic: a reader may get only some of the new files, and after a crash until the statement is run again"
    case _ => "not atomic: a reader may get old and new files together, and after a crash until the statement is run again"
  }
}

private object FolderEffect {

  /**
   * Creates the folder. `overwrites` is whether it may replace one that has appeared since
   * planning.
   */
  final case class Create(override val overwrites: Boolean) extends FolderEffect("creates the folder: all or nothing")

  case object ReplaceFlat
      extends FolderEffect(
        "replaces a flat folder, whole or missing: a reader meanwhile gets the old rows, the new rows, no files, or an error; " +
          "outside HDFS, if the commit fails halfway, it may get only some of the old rows")

  case object ReplacePartitioned
      extends FolderEffect("replaces a partitioned folder, not atomic: a reader meanwhile may get only some partitions, without an error")

  case object ReplaceStatic
      extends FolderEffect(
        "replaces the named partition, whole or missing: a reader meanwhile gets its old rows, its new rows, none, or an error; " +
          "of partitions within it, it may get only some",
        isInPlace = true)

  case object ReplaceDynamic
      extends FolderEffect(
        "replaces the partitions that it has rows for, one by one, each whole or missing: a reader may get some old and some new, " +
          "and after a crash until the statement is run again",
        isInPlace = true)

  case object Append
      extends FolderEffect(
        "appends, not atomic: a reader may get only some of the new files, and after a crash until the statement is run again",
        isInPlace = true)
}
