package io.evenjoin.spark.sql

import io.evenjoin.spark.shim.SinceSpark41
import io.evenjoin.spark.statement.RunningStatement
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * Before Spark 4.1, `saveAsTable` drops the old table before any rule sees the statement. To refuse the write that follows would
 * leave no table at all. Spark tells a write only its outermost statement, which may be a stream's, so the command is recorded here.
 */
private[spark] object DroppedTable {
  private val statement = ThreadLocal.withInitial[Option[Long]](() => None)

  /** Spark plans a command on the thread that then runs it and its write. */
  def noteIfRecreates(command: LogicalPlan): Unit =
    // Hive's command is in a jar that may be missing.
    if (!SinceSpark41.plansSaveAsTable && command.nodeName.endsWith("TableAsSelectCommand") && command.productIterator.contains(SaveMode.Overwrite))
      statement.set(SparkSession.getActiveSession.flatMap(RunningStatement.id))

  def isBeingRecreated: Boolean = statement.get.exists(RunningStatement.isRunning)
}
