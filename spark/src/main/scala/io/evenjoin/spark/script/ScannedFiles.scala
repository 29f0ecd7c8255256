package io.evenjoin.spark.script

import io.evenjoin.storage.table.{LocalListing, TableFiles, TableLogs}
import org.apache.hadoop.fs.{FileStatus, GlobFilter}
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, Expression, PredicateHelper, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LocalRelation, LogicalPlan, View}
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{CatalogFileIndex, HadoopFsRelation, InMemoryFileIndex, LogicalRelation}
import scala.jdk.CollectionConverters._

/** The checks of the files that a plan reads. */
object ScannedFiles extends PredicateHelper {
  private final case class Scan(table: LogicalRelation, relation: HadoopFsRelation, conditions: Seq[Expression]) {
    def files: Seq[FileStatus] = {
      val columns = table.output.filter(column => relation.partitionSchema.fieldNames.contains(column.name))
      val filters = conditions.filter(each => each.deterministic && each.references.nonEmpty && !SubqueryExpression.hasSubquery(each))
        .flatMap(extractPredicatesWithinOutputSet(_, AttributeSet(columns)))
        // An index finds a column by its name, which the query may spell in another case.
        .map(_.transformUp { case part => columns.find(_.semanticEquals(part)).getOrElse(part) })
      relation.location.listFiles(filters, Nil).flatMap(_.files).map(_.fileStatus)
    }
  }

  /** Throws if a local table has a link that leads nowhere. Until a statement's turn, an earlier line may still write its target. */
  def requireNoDanglingLink(plan: LogicalPlan): Unit =
    for (scan <- scans(plan); roots = scan.relation.location.rootPaths if roots.exists(_.toUri.getScheme == "file")) {
      val names = new GlobFilter(CaseInsensitiveMap(scan.relation.options).getOrElse("pathGlobFilter", "*"))
      val listed = scan.copy(conditions = Nil).files.map(_.getPath)
      LocalListing.lacksFiles(roots.toSet.asJava, listed.toSet.asJava, path => path.getName.contains("=") || names.accept(path))
    }

  /** Throws if it takes the files of a table format or a stream for a plain table. */
  def requireNoTableLog(plan: LogicalPlan): Unit = scans(plan).foreach(requireNoTableLog)

  /** The same for an analysed query, whose views have had that check. Its conditions cannot be evaluated yet. */
  def requireNoTableLogOutsideViews(query: LogicalPlan): Unit =
    scans(query.transformDownWithSubqueries { case view: View => LocalRelation(view.output) })
      .foreach(scan => requireNoTableLog(scan.copy(conditions = Nil)))

  /** A reader that follows a log has an index of its own. */
  private def requireNoTableLog(scan: Scan): Unit = scan.relation.location match {
    case _: InMemoryFileIndex | _: CatalogFileIndex =>
      val hadoop = scan.relation.sparkSession.sessionState.newHadoopConfWithOptions(scan.relation.options)
      for (files <- scan.files.groupBy(_.getPath.toUri.resolve("/")).values; first = files.head.getPath) {
        val root = scan.relation.location.rootPaths.find(root => first.toString.startsWith(root.toString)).getOrElse(first)
        TableLogs.requireNone(new TableFiles(first.getFileSystem(hadoop), root, files.asJava))
      }
    case _ =>
  }

  private def scans(plan: LogicalPlan): Seq[Scan] = plan.subqueries.flatMap(scans) ++ (plan match {
    case filter: Filter if filter.child.isInstanceOf[LogicalRelation] =>
      scans(filter.child).map(_.copy(conditions = splitConjunctivePredicates(filter.condition)))
    case table: LogicalRelation => Seq(table.relation).collect { case files: HadoopFsRelation => Scan(table, files, Nil) }
    case _ => plan.children.flatMap(scans)
  })
}
