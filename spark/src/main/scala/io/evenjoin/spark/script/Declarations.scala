package io.evenjoin.spark.script

import io.evenjoin.spark.shim.SinceSpark40.ClassicSession
import java.util.Optional
import org.apache.spark.sql.catalyst.plans.logical.CreateTable
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

/**
 * The statements `CREATE TABLE ... LOCATION` that every run repeats for an in-memory catalog. One without columns infers
 * them from its folder, which a later line may replace. A second run must then have the columns that the first found.
 */
private final class Declarations(spark: ClassicSession, checkpoint: Checkpoint) {
  private case class Inferred(key: String, footprint: Footprint, definition: String)

  private val inferred = mutable.Buffer.empty[Inferred]

  def add(statement: Statement, text: String): Unit = {
    val parsed = statement.parsedIn(spark)
    val infers = parsed.asInstanceOf[CreateTable].tableSchema.isEmpty && !spark.sessionState.catalog.tableExists(statement.table.get)
    val key = LineRecord.hash((statement.key +: statement.meaning).asJava) + "-columns"
    checkpoint.definition(key).toScala.filter(_ => infers) match {
      case Some(definition) => NewTable.restore(spark, parsed, definition)
      case None =>
        spark.sql(text)
        if (infers) inferred += Inferred(key, statement.footprint, NewTable.definition(spark, statement.table.get))
    }
  }

  /** Records those whose folders the given lines write. The user may mend any other before the second run. */
  def record(lines: Seq[Footprint]): Unit =
    for (table <- inferred if checkpoint.isTaken && lines.exists(_.changesInputOf(table.footprint))) {
      checkpoint.finish(table.key, Optional.of(table.definition))
    }
}
