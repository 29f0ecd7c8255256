package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.failure.JobFailures
import io.evenjoin.spark.script.Statement._
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.spark.write.FixedTime
import io.evenjoin.storage.commit.MissingFiles
import java.util.{Locale, Optional}
import java.util.function.{Consumer, Function}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{AnalysisException, SparkSession}
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.analysis.{LocalTempView, UnresolvedIdentifier, UnresolvedRelation, UnresolvedTable}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.quoteIdentifier
import org.apache.spark.sql.execution.QueryExecution
import org.apache.spark.sql.execution.command.{CreateViewCommand, SetCommand}
import org.apache.spark.sql.execution.datasources.CreateTempViewUsing
import org.apache.spark.sql.internal.VariableSubstitution
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

/**
 * Reads the statements of a batch in their order. Those that write become jobs, which may run at once. So each runs in
 * a session of its own, which first repeats the settings before it, and the temporary views that it uses.
 *
 * @param resultSettings gives those of a session's settings that may change rows
 * @param checkReads throws if a statement uses a column in a way that its reader cannot vouch for
 */
final class Script(
    base: SparkSession,
    private[script] val checkpoint: Checkpoint,
    resultSettings: Function[SparkSession, String],
    private[script] val checkReads: Consumer[QueryExecution]) {
  private[script] val hasInMemoryCatalog = base.conf.get("spark.sql.catalogImplementation") == "in-memory"

  private val spark = newSession(Nil)
  private val names = new Names(spark)
  
  /** The text of each setting and temporary view so far. The next two refer to them by their positions here. */
  private val definitions = mutable.Buffer.empty[String]
  private val viewTexts = mutable.Map.empty[Int, String]
  private val settings = mutable.Set.empty[Int]
  
  private val statements = mutable.Buffer.empty[Statement]
  private val otherJobs = mutable.Buffer.empty[Footprint]
  private val declarations = new Declarations(spark, checkpoint)

  /** Notes that the batch's next line is a job that is no statement. */
  def addOtherJob(footprint: Footprint): Unit = otherJobs += footprint

  /**
   * Adds the next statement, and returns it if it is a job. A setting or a temporary view is none: it only serves later
   * statements.
   */
  def add(text: String): Optional[Statement] = Script.explainingMistakes(spark.withActive {
    val found = spark.sessionState.sqlParser.parsePlan(text) match {
      case view: CreateViewCommand if view.viewType == LocalTempView => addView(text, view.name.table, Some(view.plan), None)
      case view: CreateTempViewUsing if !view.global => addView(text, view.tableIdent.table, None, Script.pathIn(view.options.toSeq))
      case setting if setting.nodeName.matches("(Set|Reset|SetNamespace)Command|SetCatalogAndNamespace") => addSetting(text)
      case query: UnresolvedWith => Some(statement(text, query.child, query))
      case other => Some(statement(text, other, other))
    }
    val job = found.filterNot(isDeclaration)
    if (job.nonEmpty && Setting.RUN_ID.text(spark.sessionState.conf).nonEmpty) {
      throw new EvenJoinException(
        ErrorCode.BAD_OPTION,
        s"A batch's statement cannot honour ${Setting.RUN_ID.key}, so a retry with that id would apply it again.",
        "Leave that setting out, and give all tries of a run the same --checkpoint. A join line takes --run-id.")
    }
    found.filter(isDeclaration).foreach(declarations.add(_, text))
    statements ++= job
    job.toJava
  })

  /**
   * Call it after the last statement. It gives an in-memory catalog the tables that an earlier run created or dropped.
   */
  def restoreTables(): Unit = if (hasInMemoryCatalog) {
    val done = statements.filter(each => (each.kind.createsTable || each.kind == Drop) && each.record.isDone)
    // A CREATE TABLE IF NOT EXISTS that found its table has changed nothing. It has no definition, but 0.2.0 recorded that table.
    val latest = done.foldLeft(Map.empty[TableIdentifier, Statement]) { (before, each) =>
      def foundTable = before.get(each.table.get).fold(spark.sessionState.catalog.tableExists(each.table.get))(_.kind != Drop)
      val counts = each.kind == Drop || each.record.definition.isPresent || (checkpoint.old.tableSql(each.key).isPresent && !foundTable)
      if (counts) before.updated(each.table.get, each) else before
    }
    for ((table, statement) <- latest) {
      // This deletes no file, since the catalog so far has only external tables.
      spark.sessionState.catalog.dropTable(table, ignoreIfNotExists = true, purge = false)
      if (statement.kind != Drop) {
        val session = newSession(statement.preamble.filter(settings.map(definitions)))
        val definition = statement.record.definition.orElseGet(() => OldTable.definition(session, checkpoint.old.tableSql(statement.key).get))
        NewTable.restore(session, statement.parsedIn(session), definition)
      }
    }
  }

  /** Call it once the batch is found to be valid, and before any line runs. */
  def recordDeclarations(): Unit = declarations.record((statements.map(_.footprint) ++ otherJobs).toSeq)

  /** How many statements so far have the text of the one with this key. */
  private[script] def copiesOf(key: String): Int = statements.count(_.key.startsWith(key.takeWhile(_ != '-')))

  private[script] def hasLine(identity: String): Boolean = statements.exists(_.record.identity == identity)

  private[script] def settingsOf(session: SparkSession): String = resultSettings(session)

  /**
   * A new session for a statement. An in-memory catalog knows no partitions of an earlier run, or of a line that writes
   * to a table's folder by its path, so it first looks for those of the statement's tables.
   */
  private[script] def sessionFor(statement: Statement): ClassicSession = {
    if (hasInMemoryCatalog && statement.kind.hasQuery) synchronized {
      val used = (statement.footprint.reads.asScala ++ statement.footprint.writes.asScala).toSet
      val fresh = newSession(Nil)
      for (table <- fresh.sessionState.catalog.listTables("default") if used(Footprint.ANYTHING) || used(Names.placeOf(table))) {
        // An overwrite that died between its renames has set a partition aside.
        for (root <- fresh.sessionState.catalog.getTableRawMetadata(table).storage.locationUri) {
          MissingFiles.restoreIfAny(fresh.sessionState.newHadoopConf(), new Path(root))
        }
        NewTable.findPartitions(fresh, table)
        MissedPartitions.add(fresh, table, statement.footprint)
      }
    }
    val session = newSession(statement.preamble, hasSpareViews = statement.footprint.reads.contains(Footprint.ANYTHING))
    // ORC's bounds and Bloom filters can hide rows that pass a filter. This is no part of the statement's recorded meaning.
    session.conf.set("spark.sql.orc.filterPushdown", "false")
    session
  }

  /** @param hasSpareViews whether the statement may do without some of its views, as one with a computed name does */
  private def newSession(preamble: Seq[String], hasSpareViews: Boolean = false): ClassicSession = {
    val session = base.newSession()
    for (text <- preamble) {
      try Script.define(session, text)
      catch {
        case failure @ (_: AnalysisException | _: EvenJoinException) if hasSpareViews && !session.sessionState.conf.storeAnalyzedPlanForView =>
          session.withActive(session.sessionState.sqlParser.parsePlan(text)) match {
            case view: CreateViewCommand => Script.defineBrokenView(session, view.name.table)
            case view: CreateTempViewUsing => Script.defineBrokenView(session, view.tableIdent.table)
            case _ => throw failure
          }
      }
    }
    session.conf.set(FixedTime.Key, checkpoint.start.toString)
    session
  }

  /**
   * A setting that the script has changed, and that may change a join's rows. Tasks that several jobs share could not
   * follow it.
   */
  private[script] def ownSetting(session: SparkSession): Option[String] = session.conf.getAll.collectFirst {
    case (key, value) if key.startsWith("spark.") && !key.matches(Script.HarmlessSettings) && !base.conf.getAll.get(key).contains(value) =>
      key
  }

  /**
   * Whether it is a CREATE TABLE with a LOCATION in an in-memory catalog, which waits for no other line. That
   * changes nothing durable, so it runs at once, and the statements that use the table can be checked.
   */
  private def isDeclaration(statement: Statement): Boolean =
    hasInMemoryCatalog && statement.kind == Create && statement.footprint.reads.size > 0 &&
      !(statements.map(_.footprint) ++ otherJobs).exists(_.conflictsWith(statement.footprint))

  private def addView(text: String, name: String, query: Option[LogicalPlan], path: Option[String]): Option[Statement] = {
    names.addView(name, definitions.size, query, path)
    viewTexts(definitions.size) = withVariables(text)
    definitions += withTime(text)
    None
  }

  private def withVariables(text: String) = new VariableSubstitution().substitute(text).trim

  /** A variable may spell a literal such as `DATE 'today'`. */
  private def withTime(text: String): String = {
    val spelt = withVariables(text)
    val fixed = FixedTime.inLiterals(spelt)
    if (fixed == spelt) text else fixed
  }

  private def addSetting(text: String): Option[Statement] = {
    Script.define(spark, text)
    settings += definitions.size
    definitions += text
    None
  }

  /** @param whole the command with its WITH clause */
  private def statement(text: String, command: LogicalPlan, whole: LogicalPlan): Statement = {
    def make(
        kind: Kind,
        name: Option[LogicalPlan],
        folder: Option[Path],
        used: Names.Used,
        partition: Map[String, String] = Map.empty,
        appends: Boolean = false) = {
      val table = name.map(tableOf)
      val preamble = (settings ++ used.views).toSeq.sorted.map(definitions)
      // A table that is made over a folder only reads it.
      val writes =
        if (kind == Create && used.places.nonEmpty) table.map(Names.placeOf).toSeq else table.fold(folder.toSeq.map(_.toString))(names.places)
      val footprint = new Footprint(used.places.asJava, writes.asJava, partition.asJava, appends)
      // A drop or a repair takes its table's location as it is spelt, and expands no pattern.
      val deletions =
        if (kind != Drop && kind != Repair) footprint
        else new Footprint(java.util.List.of(), names.folders(table.get).map(_.toString).asJava, partition.asJava, false)
      val hash = LineRecord.hash(Seq(withVariables(text)).asJava)
      val paths = used.paths ++ table.fold(folder.toSeq.map(_.toString))(names.locations)
      val database = spark.sessionState.catalog.getCurrentDatabase
      val views = used.views.toSeq.sorted.map(viewTexts)
      val meaning = Seq(database, settingsOf(spark)) ++ views ++ paths
      val target = folder.orElse(table.flatMap(names.folders(_).headOption))
      new Statement(
        this, withTime(text), s"$hash-${1 + copiesOf(hash)}", meaning, database +: views, preamble, kind, table, target, footprint, deletions)
    }
    val nothing = Names.Used(Nil, Set.empty)
    command match {
      case write: InsertIntoDir if write.storage.locationUri.nonEmpty =>
        make(Insert, None, write.storage.locationUri.map(uri => names.qualified(new Path(uri))), names.usedBy(whole))
      case write: InsertIntoStatement =>
        val partition = write.partitionSpec.collect {
          case (column, Some(value)) if value != null => column.toLowerCase(Locale.ROOT) -> value
        }
        make(Insert, Some(write.table), None, names.usedBy(whole), partition, appends = !write.overwrite)
      case create: CreateTableAsSelect =>
        val folder = names.addTable(tableOf(create.name), Script.locationOf(create.tableSpec), None)
        make(CreateAs, Some(create.name), Some(folder), names.usedBy(create.query))
      case create: CreateTable =>
        val location = Script.locationOf(create.tableSpec)
        if (create.tableSchema.isEmpty && create.tableSpec.provider.exists(_.matches("(?i)csv|json"))) throw Script.withoutColumns
        val folder = names.addTable(tableOf(create.name), location, Some(withVariables(text)))
        make(Create, Some(create.name), Some(folder), nothing.copy(places = location.map(_ => Names.withoutPattern(folder)).toSeq))
      case drop: DropTable => make(Drop, Some(drop.child), None, nothing)
      case repair: RepairTable => make(Repair, Some(repair.child), None, nothing)
      case _ => throw Script.refusal("It is of a kind that a batch does not run.")
    }
  }

  private def tableOf(name: LogicalPlan) = Some(name).collect {
    case relation: UnresolvedRelation => relation.multipartIdentifier
    case identifier: UnresolvedIdentifier => identifier.nameParts
    case table: UnresolvedTable => table.multipartIdentifier
  }.flatMap(names.table(_)).getOrElse(throw Script.refusal("Its target is not a table of the session's catalog, by its plain name."))
}

object Script {

  /**
   * The Spark settings that a batch needs for its statements. The optimizer must leave a join's sides as they are
   * written, without subqueries of its own.
   */
  val Settings: java.util.Map[String, String] = Map(
    "spark.sql.optimizer.dynamicPartitionPruning.enabled" -> "false",
    "spark.sql.optimizer.runtime.bloomFilter.enabled" -> "false").asJava

  private val HarmlessSettings =
    "spark\\.sql\\.(hive\\..*|shuffle\\.partitions|sources\\.partitionOverwriteMode|adaptive\\..*" +
      "|orc\\.filterPushdown|parquet\\.(outputTimestampType|compression\\.codec))"

  private[script] def mistake(problem: String) = new EvenJoinException(ErrorCode.BAD_QUERY, problem, "Correct the statement.")

  private[script] def unsafe(reason: String) = new EvenJoinException(
    ErrorCode.BAD_QUERY,
    s"A batch could not be sure to write its target exactly once: $reason.",
    "Write Parquet to a folder or to a table of files, or run the statement in Spark.")

  private[script] def explainingMistakes[T](work: => T): T =
    try work
    catch {
      case mistake: AnalysisException =>
        throw new EvenJoinException(ErrorCode.BAD_QUERY, JobFailures.gist(mistake), "Correct the statement.", mistake)
    }

  /** As a query, a SET would put its value, which may be a secret, into the event log. Among a query's settings, Spark redacts it. */
  private def define(session: ClassicSession, text: String): Unit = session.withActive {
    session.sessionState.sqlParser.parsePlan(text) match {
      case setting: SetCommand =>
        setting.kv.collect { case (name, Some(_)) => name }.foreach(requireKeptOutOfLog(session, _))
        setting.run(session): Unit
      case _ => session.sql(text): Unit
    }
  }

  /** Spark logs a session's settings that begin with "spark" with each job, and redacts only those that the application has too. */
  private def requireKeptOutOfLog(session: ClassicSession, name: String): Unit = {
    val application = session.sparkContext.getConf
    val isLogged = application.getBoolean("spark.eventLog.enabled", false) && name.startsWith("spark") && !application.contains(name)
    val isKnown = session.conf.isModifiable(name) || name.startsWith("spark.evenjoin.")
    if (isLogged && !isKnown && application.getOption("spark.redaction.regex").exists(_.r.findFirstIn(name).nonEmpty)) {
      throw new EvenJoinException(
        ErrorCode.BAD_QUERY,
        s"Spark would write the value of $name, which may be a secret, to its event log.",
        "Give it in spark-defaults.conf or with --conf, and Spark redacts it.")
    }
  }

  /** A view that fails the analysis of whatever reads it. Without it, its name might mean a table. */
  private def defineBrokenView(session: ClassicSession, name: String): Unit = {
    val missing = s"$name, which can no longer be defined"
    session.sql(s"CREATE TEMPORARY VIEW ${quoteIdentifier(missing)} AS SELECT 1")
    session.sql(s"CREATE OR REPLACE TEMPORARY VIEW ${quoteIdentifier(name)} AS SELECT * FROM ${quoteIdentifier(missing)}")
    session.sessionState.catalog.dropTempView(missing): Unit
  }

  private def locationOf(table: TableSpecBase): Option[String] = table.location.orElse(table match {
    case parsed: UnresolvedTableSpec =>
      val constants = parsed.optionExpression.options.filter { case (_, value) => value != null && value.foldable }
      pathIn(constants.map { case (key, value) => key -> value.eval().toString })
    case _ => None
  })

  private def pathIn(options: Seq[(String, String)]): Option[String] =
    options.collectFirst { case (key, value) if key.equalsIgnoreCase("path") => value }

  private def withoutColumns = new EvenJoinException(
    ErrorCode.BAD_QUERY,
    "A table of CSV or JSON must list its columns, since Spark would guess types that change their values.",
    "List them, or make it a TEMPORARY VIEW with OPTIONS (path '...'), which is read as join reads it.")

  private def refusal(problem: String) = new EvenJoinException(
    ErrorCode.BAD_QUERY,
    problem,
    "A batch takes INSERT, CREATE TABLE, DROP TABLE, MSCK REPAIR TABLE, CREATE TEMPORARY VIEW, SET and USE. " +
      "Run any other statement in Spark, with the jar.")
}
