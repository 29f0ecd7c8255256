package io.evenjoin.spark.script

import io.evenjoin.spark.shim.SinceSpark40.ClassicSession
import java.util.Locale
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation
import org.apache.spark.sql.catalyst.plans.logical.{InsertIntoStatement, LogicalPlan}
import scala.collection.mutable

/**
 * Resolves the table names in a script, without analysing it. They may be temporary views, folders, and tables that the
 * catalog has or that an earlier statement will make. Where a name is ambiguous, it returns all candidates, which only
 * costs parallelism. It may also miss some, so only [[AnalysedWrite]] can show that two statements are independent.
 *
 * @param spark a session in which the script's settings so far have run
 */
private final class Names(spark: ClassicSession) {
  import Names._

  private val views = mutable.Buffer.empty[View]
  private val created = mutable.Map.empty[TableIdentifier, Path]
  private val located = mutable.Map.empty[TableIdentifier, Seq[String]].withDefaultValue(Nil)

  private def catalog = spark.sessionState.catalog

  /** @param position the index of its statement among the script's settings and views */
  def addView(name: String, position: Int, query: Option[LogicalPlan], path: Option[String]): Unit =
    views += View(name, position, catalog.getCurrentDatabase, query, path)

  /** @param declaration the text that gives the table its columns, format and options, unless a query does */
  def addTable(table: TableIdentifier, location: Option[String], declaration: Option[String]): Path = {
    lazy val usual = new Path(catalog.defaultTablePath(table))
    created(table) = location.map(new Path(_)).fold(usual)(path => if (path.isUriPathAbsolute) path else new Path(usual.getParent, path))
    located(table) ++= location.toSeq.flatMap(_ => qualified(created(table)).toString +: declaration.toSeq)
    qualified(created(table))
  }

  /** None for a name in another catalog, or of a temporary view. */
  def table(name: Seq[String], database: String = catalog.getCurrentDatabase): Option[TableIdentifier] = lowerCase(name) match {
    case Seq(table) => Some(TableIdentifier(table, Some(database))).filterNot(_ => views.exists(_.name.equalsIgnoreCase(table)))
    case Seq(other, table) => Some(TableIdentifier(table, Some(other)))
    case Seq("spark_catalog", other, table) => Some(TableIdentifier(table, Some(other)))
    case _ => None
  }

  /**
   * The table's folder in the catalog, and the one that an earlier statement gives it. Both count, since CREATE TABLE
   * IF NOT EXISTS may leave the existing table.
   */
  def folders(table: TableIdentifier): Seq[Path] =
    (created.get(table) ++ stored(table).flatMap(_.storage.locationUri).map(new Path(_))).map(qualified).toSeq.distinct

  def places(table: TableIdentifier): Seq[String] = placeOf(table) +: folders(table).map(withoutPattern)

  /** The locations that the script so far has spelt out for a table, and the declarations that have them. */
  def locations(table: TableIdentifier): Seq[String] = located(table)

  def qualified(path: Path): Path = path.getFileSystem(spark.sessionState.newHadoopConf()).makeQualified(path)

  def usedBy(query: LogicalPlan): Used = usedBy(query, catalog.getCurrentDatabase, Int.MaxValue, Set.empty)

  /**
   * A name inside a view counts twice: as the view that it meant when that was defined, which is needed to define it
   * again, and as the one that it means now, which is read. `within` guards against cycles.
   */
  private def usedBy(query: LogicalPlan, database: String, position: Int, within: Set[Any]): Used =
    sum(namesIn(query).distinct.map { name =>
      // Each spelling counts, since names may be case-sensitive.
      val spellings = views.filter(view => lowerCase(name) == lowerCase(Seq(view.name))).toSeq.groupBy(_.name).values.toSeq
      val meant = spellings.flatMap(each => each.filter(_.position < position).lastOption ++ each.lastOption).distinct.filterNot(within)
      if (name.isEmpty) anything else sum(ofTable(name, database, within) +: meant.sortBy(_.position).map(ofView(_, within)))
    })

  /** A computed name may be that of any view or table. */
  private def anything: Used = Used(Seq(Footprint.ANYTHING), views.map(_.position).toSet, located.values.flatten.toSeq.sorted)

  private def ofView(view: View, within: Set[Any]): Used = {
    val own = sum(view.path.map(ofPath).toSeq).copy(views = Set(view.position))
    sum(own +: view.query.map(usedBy(_, view.database, view.position, within + view)).toSeq)
  }

  private def ofTable(name: Seq[String], database: String, within: Set[Any]): Used = name match {
    case Seq(format, path) if !catalog.databaseExists(format) => ofPath(path)
    case Seq(alone) => ofTable(Seq(database, alone), database, within)
    case _ =>
      table(name).fold(Used(Seq(Footprint.ANYTHING), Set.empty)) { found =>
        val ofStoredView = for (view <- stored(found) if !within(found); text <- view.viewText) yield {
          val itsDatabase = view.viewCatalogAndNamespace.lastOption.getOrElse(view.database)
          usedBy(spark.sessionState.sqlParser.parsePlan(text), itsDatabase, 0, within + found)
        }
        sum(Used(places(found), Set.empty, locations(found)) +: ofStoredView.toSeq)
      }
  }

  private def stored(table: TableIdentifier) =
    Some(table).filter(name => name.table.matches("\\w+") && catalog.tableExists(name)).map(catalog.getTableMetadata)

  private def ofPath(pattern: String): Used = {
    val path = qualified(new Path(pattern))
    Used(Seq(withoutPattern(path)), Set.empty, Seq(path.toString))
  }
}

private object Names {

  /**
   * @param views the positions of their definitions
   * @param paths those that the script spells out, qualified, and the declarations of tables over them
   */
  final case class Used(places: Seq[String], views: Set[Int], paths: Seq[String] = Nil)

  def placeOf(table: TableIdentifier): String = s"table:${table.copy(catalog = None).unquotedString}".toLowerCase(Locale.ROOT)

  /** The folder that holds all that a pattern can match. */
  def withoutPattern(path: Path): String = path.toString.replaceFirst("/[^/]*[*?\\[{].*", "").replaceFirst(":$", ":/")

  private final case class View(name: String, position: Int, database: String, query: Option[LogicalPlan], path: Option[String])

  private def sum(all: Seq[Used]) = Used(all.flatMap(_.places).distinct, all.flatMap(_.views).toSet, all.flatMap(_.paths).distinct)

  private def lowerCase(name: Seq[String]) = name.map(_.toLowerCase(Locale.ROOT))

  /**
   * The table names in any field of a plan, since not all of its parts are children before analysis. A computed name,
   * as by IDENTIFIER(), is returned with no parts.
   */
  private def namesIn(part: Any): Seq[Seq[String]] = part match {
    case relation: UnresolvedRelation => Seq(relation.multipartIdentifier)
    case insert: InsertIntoStatement => namesIn(insert.query)
    case plan: LogicalPlan if plan.nodeName.matches(".*(Identifier|TimeTravel|Changes).*") => Seq(Nil)
    case parts: Iterable[_] => parts.toSeq.flatMap(namesIn)
    case node: Product => node.productIterator.toSeq.flatMap(namesIn)
    case _ => Nil
  }
}
