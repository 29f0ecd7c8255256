package io.evenjoin.spark.statement

import scala.collection.mutable

import org.apache.hadoop.fs.Path

/**
 * What a session has read, written and emptied since its first write under a run id. A retry within the session may simply
 * make an overwrite again, unless this shows a way from that overwrite's result back to its inputs.
 */
private[spark] final class RunLineage {
  import RunLineage._

  private val steps: mutable.Buffer[Step] = mutable.ArrayBuffer.empty

  def add(step: Step): Unit = synchronized {
    if (!steps.lastOption.contains(step)) steps += step: Unit
  }

  /** See [[io.evenjoin.storage.commit.RunInputs#restOnEarlierWrite]]. */
  def restsOn(target: Path, sources: Sources, overlaps: (Path, Seq[Path]) => Boolean): Boolean = {
    val reached = mutable.Set(target)
    val emptied = mutable.Set.empty[Path]
    var programHasRows = false
    def isReached(from: Sources): Boolean =
      (from.hasUnknown && programHasRows) || (reached ++ emptied).exists(overlaps(_, from.folders))
    val sinceFirstWrite = synchronized(steps.toList).dropWhile {
      case Write(written, _) => written != target
      case _ => true
    }
    sinceFirstWrite.foreach {
      case Write(written, from) =>
        if (isReached(from)) reached += written
        emptied --= emptied.filter(overlaps(_, Seq(written)))
      case Read(from) => programHasRows ||= isReached(from)
      case Deletion(folder) => emptied += folder
    }
    isReached(sources)
  }
}

private[spark] object RunLineage {

  /** @param hasUnknown whether a query also has rows that could be from anywhere, such as those of an RDD */
  final case class Sources(folders: Seq[Path], hasUnknown: Boolean)

  sealed trait Step

  final case class Write(target: Path, sources: Sources) extends Step

  /** A query whose rows go to the program, or to anything else but a folder. */
  final case class Read(sources: Sources) extends Step

  final case class Deletion(folder: Path) extends Step
}
