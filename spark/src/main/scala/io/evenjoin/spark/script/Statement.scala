package io.evenjoin.spark.script

import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.storage.commit.InPlaceOutput
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import scala.jdk.CollectionConverters._

/**
 * A statement of a [[Script]] that changes a table or a folder. It is only parsed, since what it reads may not exist
 * yet.
 *
 * @param key names it in the checkpoint: a hash of its text, and which of the statements with that text it is
 * @param meaning its database, its settings, and the temporary views and paths that it uses
 * @param oldMeaning its database and its temporary views, which is all that version 0.2.0 recorded
 * @param preamble the settings and the temporary views that it needs, as statements
 * @param table the one that it makes, changes or drops
 * @param footprint as far as its text shows it
 * @param deletions writes the folders that it may delete
 * @param folder where that table's files are, or the directory that it writes
 */
final class Statement private[script] (
    private[script] val script: Script,
    private[script] val text: String,
    private[script] val key: String,
    private[script] val meaning: Seq[String],
    oldMeaning: Seq[String],
    private[script] val preamble: Seq[String],
    private[script] val kind: Statement.Kind,
    private[script] val table: Option[TableIdentifier],
    private[script] val folder: Option[Path],
    val footprint: Footprint,
    deletions: Footprint) {

  /** Such as "sales.joined/day=5", or the directory. */
  val target: String = table.fold(folder.mkString) { name =>
    name.copy(database = name.database.filter(_ != "default")).unquotedString +
      footprint.partition.asScala.map { case (column, value) => s"/$column=$value" }.mkString
  }

  /** Whether it only changes the catalog, and so takes no time. */
  def changesOnlyCatalog: Boolean = !kind.hasQuery

  /** Its meaning includes how often the batch has it, since statements with one text are known by their order. */
  val record: LineRecord = new LineRecord(
    script.checkpoint,
    key,
    () => (script.copiesOf(key).toString +: meaning).asJava,
    () => (script.copiesOf(key).toString +: oldMeaning).asJava,
    () => footprint,
    () => deletions,
    kind.hasQuery)

  /** Parses it anew: a plan remembers the rules that did nothing for it, such as the one that found no table. */
  private[script] def parsedIn(spark: ClassicSession): LogicalPlan = spark.withActive(spark.sessionState.sqlParser.parsePlan(text))

  /** For a statement that is done. It was marked as done before its commit's last step, which a crash may have left out. */
  def endCommit(hadoop: Configuration): Unit =
    for (root <- folder if kind == Statement.Insert && table.nonEmpty) InPlaceOutput.endCommitOf(hadoop, root, record.identity)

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
