package io.evenjoin.spark.statement

import java.util.{UUID, WeakHashMap}
import java.util.concurrent.ConcurrentHashMap

import org.apache.commons.codec.digest.DigestUtils
import org.apache.spark.SparkContext
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.shim.SessionScope
import io.evenjoin.storage.commit.Statement

/**
 * A statement under a run id. Its target keeps the [[id]], and the ids that it has kept decide what the next statement does:
 *
 * {{{
 *   the same id            the same statement, by its StatementIdentity          it is skipped
 *   the same shape alone   a retry with other constants, or else the next load   it fails, unless it can safely run again
 *   neither                another statement                                     it runs
 * }}}
 *
 * @param written the query before the optimizer
 * @param change what the statement does with the query's rows
 * @param details the rest of that, which is no part of its shape
 */
private[spark] class RunStatement(
    spark: SparkSession, runId: String, query: LogicalPlan, written: Option[LogicalPlan], change: Seq[Any], details: Seq[Any], target: String) {
  import RunStatement._

  private val digest = SessionScope.run(spark)(StatementDigest.of(spark, query, written, runId +: change, ignored = _ => false))
  private val identity = written.toRight("its plan").flatMap(plan => SessionScope.run(spark)(StatementIdentity.of(plan, change ++ details)))

  /** The start of the [[id]], which is equal for the statements of this run that have the same operators. */
  val shape: String = Prefix + digest.shape.take(HexDigits)

  /**
   * A statement without an identity has another id each time that it runs. There is no dash in an id, since it becomes one part of a
   * record's name on an object store.
   */
  val id: String = {
    def ofThisExecution = DigestUtils.sha256Hex(s"$ThisDriver ${RunningStatement.id(spark).getOrElse(UUID.randomUUID)}")
    shape + identity.getOrElse(ofThisExecution).take(HexDigits)
  }

  private val earlierSuccess = Option(succeeded(spark).get((target, id)))

  /** Whether an interrupted write is that of another run or statement, which settles it by itself. */
  def isOfAnother(interrupted: String): Boolean = interrupted.startsWith(Prefix) && !interrupted.startsWith(shape)

  /** Other constants may be the time of a retry, or what makes this the next load. */
  def requireNoSimilar(committed: Iterable[String]): Unit = if (committed.exists(other => other.startsWith(shape) && other != id)) {
    throw ambiguous(identity.fold(
      unknown => s"by a statement like this one, and evenjoin cannot compare the two because of $unknown",
      _ => "by a statement that differs from this one only in details, such as its constants, tables or functions"))
  }

  /** @param needsItsId whether a retry that did not find the id would apply the statement twice */
  def noteSuccess(needsItsId: Boolean): Unit = {
    succeeded(spark).put((target, id), digest.text)
    succeeded(spark).compute(neededId, (_, _) => if (needsItsId) id else null)
  }

  /** For a statement that may carry the target's rows over, and removes the ids that lie among them. */
  def requireNoIdToKeep(): Unit = if (Option(succeeded(spark).get(neededId)).exists(_ != id)) {
    throw ambiguous(
      "and this overwrite would remove the record of that, so that a retry would apply it twice",
      "Write this statement's result to another folder.")
  }

  private def neededId = (target, s"needed by $runId")

  /** A program that has seen the statement succeed, and runs it again on other rows, is more likely in a loop than in a retry. */
  def requireNoLoop(): Unit =
    if (earlierSuccess.exists(_ != digest.text || digest.reads.compareTo(Statement.Reads.TIME) > 0)) {
      throw ambiguous("by this statement in this application, and its inputs may have changed since")
    }

  def ambiguous(how: String, remedy: String = UsualRemedy): EvenJoinException = new EvenJoinException(
    ErrorCode.AMBIGUOUS_RERUN, s"The run '$runId' has already written to $target, $how. This statement has written nothing.", remedy)
}

private object RunStatement {
  private val Prefix = "run"
  private val HexDigits = 32
  private val UsualRemedy = "If it is a retry, the rows are there, unless an earlier statement of this retry has overwritten them. " +
    "If it is another load, give it a run id of its own."
  private val ThisDriver = UUID.randomUUID

  private val Succeeded = new WeakHashMap[SparkContext, ConcurrentHashMap[(String, String), String]]

  private def succeeded(spark: SparkSession) = synchronized {
    Succeeded.computeIfAbsent(spark.sparkContext, _ => new ConcurrentHashMap[(String, String), String])
  }
}
