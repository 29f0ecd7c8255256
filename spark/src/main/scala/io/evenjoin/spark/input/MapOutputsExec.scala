package io.evenjoin.spark.input

import io.evenjoin.spark.rerun.{ChecksumRowsExec, RecordShuffleExec}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute}
import org.apache.spark.sql.execution.{
  InputAdapter, PartialMapperPartitionSpec, ProjectExec, ShufflePartitionSpec, SparkPlan, UnaryExecNode,
  WholeStageCodegenExec}
import org.apache.spark.sql.execution.adaptive.ShuffleQueryStageExec
import org.apache.spark.sql.execution.exchange.{ShuffleExchangeExec, ShuffleExchangeLike}
import org.apache.spark.sql.internal.SQLConf

/**
 * Reads a side that Spark has already shuffled for a join that we then take over. Each task reads what one map task
 * wrote, on the executor that has it. Reading by partition would bring all the rows of a hot key to one task.
 */
final case class MapOutputsExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] = MapOutputsExec.read(shuffle, child)

  /**
   * The plan of the shuffle's map tasks, as it was before code was generated for it. A reused shuffle's columns have
   * other ids.
   */
  lazy val mapTasks: SparkPlan = {
    val plain = shuffle.child.transformUp {
      case generated: WholeStageCodegenExec => generated.child
      case input: InputAdapter => input.child
      case checksum: ChecksumRowsExec => checksum.child
      case record: RecordShuffleExec => record.child
    }
    if (plain.output == output) plain
    else ProjectExec(plain.output.zip(output).map { case (own, wanted) => Alias(own, wanted.name)(wanted.exprId) }, plain)
  }

  private def shuffle = child.collectFirst { case stage: ShuffleQueryStageExec => stage.shuffle }.get

  override protected def withNewChildInternal(newChild: SparkPlan): MapOutputsExec = copy(child = newChild)
}

object MapOutputsExec {

  /**
   * @param byPartition is read instead at sites that turn local reads off, where a remote shuffle service makes them slow,
   *                    and for another engine's shuffle, which may not hold rows
   */
  private[input] def read(shuffle: ShuffleExchangeLike, byPartition: SparkPlan): RDD[InternalRow] =
    if (!byPartition.conf.getConf(SQLConf.LOCAL_SHUFFLE_READER_ENABLED) || !shuffle.isInstanceOf[ShuffleExchangeExec]) byPartition.execute()
    else {
      val tasks = Array.tabulate[ShufflePartitionSpec](shuffle.numMappers)(PartialMapperPartitionSpec(_, 0, shuffle.numPartitions))
      shuffle.getShuffleRDD(tasks).asInstanceOf[RDD[InternalRow]]
    }
}
