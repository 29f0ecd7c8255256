package io.evenjoin.spark.script

import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}

/**
 * Which tables have a list of columns in the lines before a statement. No plan shows whether Spark has inferred them.
 *
 * @param viewsWithColumns the path of each, and its columns' names
 */
private[script] final case class DeclaredColumns(tablesWithoutColumns: Set[String], viewsWithColumns: Set[(Option[String], Set[String])]) {
  def contains(table: LogicalRelation, files: HadoopFsRelation): Boolean = table.catalogTable match {
    case Some(known) => !tablesWithoutColumns(Names.placeOf(known.identifier))
    case None =>
      viewsWithColumns.exists { case (path, names) =>
        path == CaseInsensitiveMap(files.options).get("path") && files.dataSchema.fieldNames.forall(names)
      }
  }
}
