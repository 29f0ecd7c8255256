package io.evenjoin.spark.iceberg

import io.evenjoin.spark.plan.{LateJoins, Merges, UnlessOff, WholeStatements}
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.sql.{WriteFallbackReasons, WriteSource, WrittenJoin}
import io.evenjoin.spark.tableformat.{StockPlan, WriteDataFiles}
import org.apache.iceberg.spark.source.SparkTable
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.connector.distributions.UnspecifiedDistribution
import org.apache.spark.sql.connector.write.{RequiresDistributionAndOrdering, RowLevelOperation, Write}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy, UnaryExecNode}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, V2CommandExec, V2ExistingTableWriteExec}
import scala.util.control.NonFatal

/**
 * Plans an append or an overwrite of an Iceberg table by a join. Our writer makes the files, and the write that Iceberg
 * has built for the statement commits them, with its conflict checks, branches and retries. CREATE and REPLACE TABLE AS
 * run such a write on a staged table.
 */
final class IcebergStrategy(spark: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(query) =>
      UnlessOff(RestoreDeletes)(query): Unit
      if (isMerge(query)) Merges.noteJoinsIn(query)
      Nil
    case append: AppendData => planned(append, append.write, append.writeOptions)
    case overwrite: OverwriteByExpression => planned(overwrite, overwrite.write, overwrite.writeOptions)
    case overwrite: OverwritePartitionsDynamic => planned(overwrite, overwrite.write, overwrite.writeOptions)
    case _ => Nil
  }

  private def isMerge(query: LogicalPlan): Boolean = query match {
    case write: RowLevelWrite =>
      write.operation.command == RowLevelOperation.Command.MERGE && write.operation.getClass.getName.startsWith("org.apache.iceberg.")
    case _ => false
  }

  private def planned(command: V2WriteCommand, built: Option[Write], options: Map[String, String]): Seq[SparkPlan] =
    built.filter(write => IcebergInternals.isTableWrite(write) && command.query.containsPattern(JOIN)).toSeq.flatMap { write =>
      val plain = withoutClustering(command.query, write.asInstanceOf[RequiresDistributionAndOrdering])
      // Spark's operators have no tiles to keep whole, and the shuffle gives fewer files.
      val query = if (WholeStatements.areTaken && WrittenJoin.of(plain.output, plain).isLeft) command.query else plain
      IcebergFiles.of(write, query.schema, options).flatMap(files => files.writeOf(query).map(_ => files)) match {
        case Right(files) =>
          val stock = StockPlan.of(spark, command).asInstanceOf[V2ExistingTableWriteExec]
          Seq(EvenJoinIcebergExec(write, stock.refreshCache, files, planLater(WriteDataFiles(files, query))))
        case Left(reason) =>
          WriteFallbackReasons.noteOwnWriter(command, reason)
          Nil
      }
    }

  /**
   * Spark shuffles and sorts the rows by partition for Iceberg's writer. Ours sorts each chunk instead, and expands no
   * tile.
   */
  private def withoutClustering(query: LogicalPlan, write: RequiresDistributionAndOrdering): LogicalPlan = {
    val unsorted = query match {
      case sort: Sort if !sort.global && write.requiredOrdering.nonEmpty => sort.child
      case other => other
    }
    unsorted match {
      case shuffle: RebalancePartitions if !write.requiredDistribution.isInstanceOf[UnspecifiedDistribution] => shuffle.child
      case other => other
    }
  }
}

/**
 * Does for these writes what [[io.evenjoin.spark.sql.PinInputVersions]] does for Spark's. Iceberg has built no write
 * yet.
 */
final class PinIcebergWriteInputs extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case write: V2WriteCommand if isIceberg(write.table) && WriteSource.of(write.query.output, LateJoins.madeIn(write.query)).isRight =>
      write.withNewQuery(ScannedFiles.withVersions(write.query))
    case _ => plan
  }

  private def isIceberg(table: LogicalPlan): Boolean = table match {
    case relation: DataSourceV2Relation => relation.table.isInstanceOf[SparkTable]
    case _ => false
  }
}

/** Runs our write of the data files, and then does what Spark's operator does once its tasks have ended. */
final case class EvenJoinIcebergExec(
    @transient write: Write,
    @transient refreshCache: () => Unit,
    @transient files: IcebergFiles,
    child: SparkPlan)
    extends V2CommandExec with UnaryExecNode {
  override def output: Seq[Attribute] = Nil

  override def simpleString(maxFields: Int): String = s"$nodeName $write"

  override protected def run(): Seq[InternalRow] = {
    val commit = write.toBatch
    child.executeCollect()
    val messages = Array(IcebergInternals.taskCommit(files.entries.toArray))
    val forced = files.forceWrites()
    try commit.commit(messages)
    catch {
      case NonFatal(failure) =>
        // Iceberg deletes the files only if it knows that they were not committed.
        try commit.abort(messages)
        catch { case NonFatal(another) => failure.addSuppressed(another) }
        throw failure
    } finally forced.foreach(_.close())
    files.forceCommit()
    ForceIcebergCommitExec.noteWrite(files)
    refreshCache()
    Nil
  }

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinIcebergExec = copy(child = newChild)
}
