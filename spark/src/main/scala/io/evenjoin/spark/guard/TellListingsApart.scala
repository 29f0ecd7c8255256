package io.evenjoin.spark.guard

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, InMemoryFileIndex, LogicalRelation}

/**
 * Spark takes two reads of one folder for equal, even if they have listed other files, and would give both the shuffle of one.
 * So each gets an option with the number of its listing.
 */
object TellListingsApart extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    val listings = plan.collectWithSubqueries { case Listed(_, _, index) => index }.groupBy(identity).collect {
      case (folders, reads) if reads.exists(_ ne reads.head) => folders -> reads.map(filesOf).distinct
    }.filter(_._2.size > 1)
    if (listings.isEmpty) plan
    else plan.transformUpWithSubqueries { case Listed(scan, files, index) if listings.contains(index) =>
      val number = "evenjoin.listing" -> listings(index).indexOf(filesOf(index)).toString
      scan.copy(relation = files.copy(options = files.options + number)(files.sparkSession))
    }
  }

  private def filesOf(index: InMemoryFileIndex): Set[(Path, Long, Long)] =
    index.allFiles().map(file => (file.getPath, file.getLen, file.getModificationTime)).toSet

  private object Listed {
    def unapply(node: LogicalPlan): Option[(LogicalRelation, HadoopFsRelation, InMemoryFileIndex)] = for {
      scan <- Some(node).collect { case scan: LogicalRelation => scan }
      files <- Some(scan.relation).collect { case files: HadoopFsRelation => files }
      index <- Some(files.location).collect { case index: InMemoryFileIndex => index }
    } yield (scan, files, index)
  }
}
