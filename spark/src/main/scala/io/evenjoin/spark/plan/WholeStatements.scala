package io.evenjoin.spark.plan

import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.settings.Setting
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project, Union}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.internal.SQLConf

/** The settings by which our write takes any plan over a join, and the tag on the joins under such a write. */
object WholeStatements extends SQLConfHelper {
  private val UnderWrite = TreeNodeTag[Unit]("evenjoin.underWrite")

  def areTaken: Boolean = Setting.WHOLE_STATEMENTS.choice(conf, "true", "false").toBoolean

  def mergesFiles: Boolean = Setting.MERGE_FILES.choice(conf, "true", "false").toBoolean

  def doesLessAfterJoin: Boolean = Setting.LESS_AFTER_JOIN.choice(conf, "true", "false").toBoolean

  def chains(settings: SQLConf): Boolean = chainsMode(settings) != "off"

  private[plan] def forcesChains(settings: SQLConf): Boolean = chainsMode(settings) == "always"

  private def chainsMode(settings: SQLConf): String = Setting.CHAINS.choice(settings, "off", "auto", "always")

  /** Whether a write over a join must fail unless it has our commit. */
  def mustBeCommitted: Boolean = Setting.ON_WRITE_FALLBACK.choice(conf, "warn", "fail") == "fail"

  /** Call it when the write is planned, and so before its joins are. */
  def noteWriteAbove(query: LogicalPlan): Unit = note(query.collect { case join: Join => join })

  /**
   * The same for a write directly over the join `top`. Adaptive execution runs the stages under that before the write begins, and
   * nothing could start them over. So a join that may come out differently after a loss counts only if it feeds `top` itself.
   */
  def noteWriteOver(top: Join): Unit = note {
    val repeatable = top.collect { case join: Join if !TagSharedSides.mayDiffer(ScannedFiles.withoutStages(join)) => join }
    repeatable ++ (if (TagSharedSides.hasSharedSide(top)) Nil else top.children.flatMap(feeding))
  }

  private def feeding(side: LogicalPlan): Seq[Join] = side match {
    case join: Join => Seq(join)
    case _: Project | _: Filter | _: Union => side.children.flatMap(feeding)
    case _ => Nil
  }

  private def note(joins: => Seq[Join]): Unit = if (areTaken) joins.foreach(_.setTagValue(UnderWrite, ()))

  private[plan] def hasWriteAbove(join: Join): Boolean = join.getTagValue(UnderWrite).nonEmpty
}
