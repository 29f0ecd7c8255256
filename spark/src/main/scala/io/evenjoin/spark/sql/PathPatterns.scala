package io.evenjoin.spark.sql

import com.fasterxml.jackson.databind.ObjectMapper
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.LogicalRelation
import scala.util.Try

/** The globs among the paths that a reader gave. Spark's index has only what they matched. */
private final case class PathPatterns(globs: Seq[String]) {

  /** A reader that may no longer expand a glob reads as it would without us. */
  def expand(hadoop: => Configuration): Set[Path] = globs.flatMap { glob =>
    Try {
      val files = new Path(glob).getFileSystem(hadoop)
      files.globStatus(files.makeQualified(new Path(glob))).toSeq.map(found => files.makeQualified(found.getPath))
    }.getOrElse(Nil)
  }.toSet
}

private object PathPatterns {
  private val GlobCharacters = "{}[]*?\\"
  private val PathInSql = """(?is)`?[\w.]+`?\s*\.\s*`([^`]+)`(?:\s+(?:AS\s+)?(?:\w+|`[^`]+`))?""".r

  /** None if Spark has kept no trace of the paths, as when a V1 source is given several. */
  def of(scan: LogicalPlan, options: Map[String, String]): Option[PathPatterns] = {
    def option(name: String) = options.collectFirst { case (key, value) if key.equalsIgnoreCase(name) => value }
    def several = option("paths").flatMap(json => Try(new ObjectMapper().readValue(json, classOf[Array[String]]).toSeq).toOption)
    val paths =
      if (option("__globPaths__").contains("false")) Some(Nil)
      else several.orElse(option("path").map(Seq(_))).orElse(if (isOfCatalog(scan)) Some(Nil) else inSql(scan).map(Seq(_)))
    paths.map(all => PathPatterns(all.filter(_.exists(GlobCharacters.contains(_)))))
  }

  private def isOfCatalog(scan: LogicalPlan) = scan match {
    case table: LogicalRelation => table.catalogTable.nonEmpty
    case _ => false
  }

  private def inSql(scan: LogicalPlan): Option[String] = for {
    text <- scan.origin.sqlText
    start <- scan.origin.startIndex
    stop <- scan.origin.stopIndex
    groups <- PathInSql.unapplySeq(text.slice(start, stop + 1))
  } yield groups.head
}
