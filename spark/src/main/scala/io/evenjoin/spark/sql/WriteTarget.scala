package io.evenjoin.spark.sql

import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.spark.write.Partitioning
import io.evenjoin.storage.commit.{Committed, Manifest, Output}
import io.evenjoin.storage.parquet.FileOptions
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.NamedExpression
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * What one of Spark's write commands asks for, in terms of our writer and commit. Each kind of
 * command has a subclass, and [[WritePolicy.targetOf]] chooses it.
 *
 * {{{
 *                       query, columns                      output, partitioning
 *   WrittenJoin  <---------------------  WriteTarget  --------------------------->  Output
 *        `-------------------------->  DirectWrite, run by EvenJoinWriteExec  <------'
 * }}}
 *
 * Spark plans a command several times, so making a target must change nothing.
 */
trait WriteTarget {

  /** The rows to write, without the sorts and shuffles that Spark adds for its own writer. */
  def query: LogicalPlan

  /** The written columns under their stored names, in terms of the query's output. */
  def columns: Seq[NamedExpression]

  /** Which of the [[columns]] decide a row's folder. */
  def partitioning: Partitioning

  def fileOptions: FileOptions

  def output(spark: SparkSession): Output

  /** Whether staged files can be read back and concatenated before the commit. */
  def canMergeFiles: Boolean = false

  /** Whether the commit may replace what the output holds. */
  def overwrites: Boolean

  /** Where the rows go, and what a reader may see meanwhile. It is shown in the plan. */
  def description: String

  /** Finishes the commit of an interrupted run of this very statement, if that must take the place of the join. */
  def finishInterrupted(): Option[Committed] = None

  /** Equal for the runs of which only one may take effect, if the user has given a run id. */
  def idOfRun: Option[String] = None

  /** Whether it has failed only because another job was first to create its folder, and could go on inside that. */
  def hasLostItsNewFolder(failure: Throwable): Boolean = false

  /** Throws if the write may no longer take effect. It is called just before the commit changes what a reader sees. */
  def beforeCommit(): Unit = ()

  /** Does what Spark's command does last, such as refreshing caches. */
  def afterCommit(spark: SparkSession, manifest: Manifest): Unit

  /** The error to report when the outcome of the commit is unknown. */
  def unknownOutcome(failure: EvenJoinException): EvenJoinException = failure
}
