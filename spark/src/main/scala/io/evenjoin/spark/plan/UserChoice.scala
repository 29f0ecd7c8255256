package io.evenjoin.spark.plan

import io.evenjoin.spark.plan.FallbackCode._
import io.evenjoin.spark.plan.JoinPolicy.Decision
import io.evenjoin.spark.plan.StockJoin.{alreadyExchanged, mayFailBeyondLimit, mayFailOnUnmergedRows}
import io.evenjoin.spark.settings.Setting
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.plans.logical.Join
import scala.collection.compat._

/** What the hints and the mode ask for. */
private object UserChoice extends SQLConfHelper {

  /** None if the user leaves the choice to us. A hint overrides the mode, and accepts errors that Spark might skip. */
  def of(join: Join): Option[Decision] = {
    def forced(why: String) = Some(alreadyExchanged(join).toLeft(why))
    hints(join) match {
      case names if names.contains(EvenJoinHint.Enable.name) => forced(s"it has the hint ${EvenJoinHint.Enable.name}")
      case name +: _ => Some(Left(HINT.because(s"it has the hint $name")))
      case _ if mayFailBeyondLimit(join) && !Demand.RepeatableValues.isOn(join) =>
        Some(Left(SKIPPED_ERRORS.because("its condition, or that of a join below it, may fail on rows that a limit above it does not need")))
      case _ =>
        mode match {
          case "always" => forced(s"${Setting.MODE.key} is always")
          case "never" => Some(Left(MODE_NEVER.because(s"${Setting.MODE.key} is never")))
          case _ => Option.when(mayFailOnUnmergedRows(join))(
            Left(SKIPPED_ERRORS.because("its condition may fail on rows that a merge join above it does not need")))
        }
    }
  }

  def turnsUsOff(join: Join): Boolean = mode == "never" || hints(join).contains(EvenJoinHint.Disable.name)

  private def mode: String = Setting.MODE.choice(conf, "auto", "always", "never")

  /**
   * The user's hints. Those that adaptive execution adds cannot be written in a query, and have no
   * alias.
   */
  private def hints(join: Join): Seq[String] = (join.hint.leftHint ++ join.hint.rightHint).toSeq.flatMap {
    case ours: EvenJoinHint => Some(ours.name)
    case other => other.strategy.filter(_.hintAliases.nonEmpty).map(_.displayName)
  }
}
