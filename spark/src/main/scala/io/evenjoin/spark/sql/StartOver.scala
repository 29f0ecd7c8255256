package io.evenjoin.spark.sql

import io.evenjoin.storage.version.FileVersion
import org.apache.spark.internal.Logging
import org.apache.spark.sql.SparkSession
import scala.util.control.NonFatal

/**
 * Runs a write's statement anew if one of its input files was touched meanwhile. It is planned anew
 * too, because the plan holds the files' old versions, and stages that have read them.
 */
private object StartOver extends Logging {
  private val Restarts = "evenjoin.restarts"

  def ifInputIsTouched(spark: SparkSession)(write: => Unit): Unit = {
    val context = spark.sparkContext
    val restarts = Option(context.getLocalProperty(Restarts))
    val count = restarts.fold(0)(_.toInt)
    val statement = RunningStatement.analyzed(spark)
    try write
    catch {
      case NonFatal(failure) if FileVersion.mayBeOnlyTouched(failure) && statement.nonEmpty && count < FileVersion.MAX_RESTARTS =>
        logWarning(s"Starting the write over: ${failure.getMessage}")
        context.setLocalProperty(Restarts, (count + 1).toString)
        try spark.sessionState.executePlan(statement.get).assertCommandExecuted()
        finally context.setLocalProperty(Restarts, restarts.orNull)
    }
  }
}
