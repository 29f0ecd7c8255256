package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.TableIdentifier
import scala.jdk.CollectionConverters._

/**
 * A statement of a [[Script]] that changes a table or a folder. It is only parsed, since what it reads may not exist
 * yet.
 *
 * @param key names it in the checkpoint: a hash of its text, and which of the statements with that text it is
 * @param meaning its database, and the definitions of the temporary views that it uses
 * @param preamble the settings and the temporary views that it needs, as statements
 * @param table the one that it makes, changes or drops
 * @param folder where that table's files are, or the directory that it writes
 */
final class Statement private[script] (
    private[script] val script: Script,
    private[script] val text: String,
    private[script] val key: String,
    meaning: Seq[String],
    private[script] val preamble: Seq[String],
    private[script] val kind: Statement.Kind,
    private[script] val table: Option[TableIdentifier],
    private[script] val folder: Option[Path],
    val footprint: Footprint) {

  /** Such as "sales.joined/day=5", or the directory. */
  val target: String = table.fold(folder.mkString) { name =>
    name.copy(database = name.database.filter(_ != "default")).unquotedString +
      footprint.partition.asScala.map { case (column, value) => s"/$column=$value" }.mkString
  }

  /** Whether it only changes the catalog, and so takes no time. */
  def changesOnlyCatalog: Boolean = !kind.hasQuery

  /** Whether an earlier run with the same checkpoint has committed it. */
  def isDone: Boolean = script.checkpoint.isDone(key)

  /**
   * Throws if the checkpoint has a statement with this key but another [[context]], which may be a different statement.
   * Skipping it could lose rows, and running it could double them.
   */
  def requireSameAsBegun(): Unit = if (script.checkpoint.context(key).orElse(context) != context) {
    throw new EvenJoinException(
      ErrorCode.BAD_QUERY,
      "An earlier run with this checkpoint began this statement when it had other views, or when the batch had it more or less often.",
      "Undo that change, or run only what is left, with a new checkpoint.")
  }

  /**
   * A hash of what the statement depends on besides its text: its database, its views, and how often the batch has it.
   */
  private[script] def context: String = Script.hash((script.copiesOf(key).toString +: meaning).mkString("\n"))

  /** Analyses it in a session of its own, on the tables as they are now. It changes nothing. */
  def plan(): StatementRun = new StatementRun(this)
}

private[script] object Statement {
  sealed abstract class Kind(val hasQuery: Boolean, val createsTable: Boolean = false)

  case object Insert extends Kind(hasQuery = true)

  case object CreateAs extends Kind(hasQuery = true, createsTable = true)

  case object Create extends Kind(hasQuery = false, createsTable = true)

  case object Drop extends Kind(hasQuery = false)

  case object Repair extends Kind(hasQuery = false)
}
