package io.evenjoin.spark.plan

import io.evenjoin.spark.settings.Setting
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/** The settings by which our write takes any plan over a join, and the tag on the joins under such a write. */
object WholeStatements extends SQLConfHelper {
  private val UnderWrite = TreeNodeTag[Unit]("evenjoin.underWrite")

  def areTaken: Boolean = Setting.WHOLE_STATEMENTS.choice(conf, "true", "false").toBoolean

  /** Whether a write over a join must fail unless it has our commit. */
  def mustBeCommitted: Boolean = Setting.ON_WRITE_FALLBACK.choice(conf, "warn", "fail") == "fail"

  /** Call it when the write is planned, and so before its joins are. */
  def noteWriteAbove(query: LogicalPlan): Unit = if (areTaken) query.foreach {
    case join: Join => join.setTagValue(UnderWrite, ())
    case _ =>
  }

  private[plan] def hasWriteAbove(join: Join): Boolean = join.getTagValue(UnderWrite).nonEmpty
}
