package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.{NOTHING_TO_WRITE, TARGET}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import scala.jdk.CollectionConverters._

/**
 * Decides whether a write uses our writer and commit. Wherever our files would differ, it falls back to Spark's writer,
 * and [[CommittedInsert]] decides whether the commit is still ours.
 */
object WritePolicy {

  /** The command as our write, or why it falls back to Spark. None if it is no write that we know. */
  def plan(command: LogicalPlan): Option[Either[Fallback, DirectWrite]] = targetOf(command).map { found =>
    for {
      target <- found
      direct <- LayoutOfFiles.writeOf(target).map(Right(_)).getOrElse(sourceOf(target).map(DirectWrite(_, target)))
      _ <- unlessRefused(direct.check(SparkSession.active))
    } yield direct
  }

  /** Whether the command gets our commit, with either writer. */
  def hasOurCommit(command: LogicalPlan): Boolean =
    DirectWrite.wasOurs(command) || CommittedInsert.of(command).exists(_.isRight) || plan(command).exists(_.isRight)

  /** For a target to throw, if it finds a reason to fall back only when it looks at its output. */
  def refusal(reason: String): EvenJoinException = new EvenJoinException(ErrorCode.BAD_OPTION, s"$reason.", "Run the statement again.")

  private def sourceOf(folder: WriteTarget): Either[Fallback, WriteSource] = WriteSource.of(folder.columns, folder.query).map {
    case rows: WrittenRows => rows.inFolder(folder.partitioning.fields.asScala.map(_.ordinal).toSeq)
    case join => join
  }

  private def targetOf(command: LogicalPlan): Option[Either[Fallback, WriteTarget]] = command match {
    case write: InsertIntoHadoopFsRelationCommand => Some(FolderTarget.of(write))
    case _ => None
  }

  private[sql] def unlessRefused[T](check: => T): Either[Fallback, T] =
    try Right(check)
    catch {
      case refusal: EvenJoinException if refusal.code.kind == USER =>
        val why = refusal.problem.stripSuffix(".")
        Left(if (why == FolderTarget.WritesNothing) NOTHING_TO_WRITE.because(why) else TARGET.because(why))
    }
}
