package io.evenjoin.spark.sql

import scala.jdk.CollectionConverters._

import io.evenjoin.spark.input.LowerJoin
import io.evenjoin.spark.rows.{Expressions, OutputRows}
import io.evenjoin.spark.shim.SessionScope
import org.apache.spark.RangePartitioner
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode, GenerateUnsafeProjection, JavaCode, LazilyGeneratedOrdering}
import org.apache.spark.sql.catalyst.optimizer.BuildRight
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.types.IntegerType

/** Adds the column by which a [[RangeShuffle]] shuffles. The sample decides only how even the ranges are. */
private[sql] final case class WithRangeExec(order: Seq[SortOrder], range: Attribute, partitions: Int, child: SparkPlan)
    extends UnaryExecNode with CodegenSupport {

  override def output: Seq[Attribute] = child.output :+ range

  override def producedAttributes: AttributeSet = AttributeSet(range)

  @transient private lazy val ranges = new Ranges(partitions)

  override def usedInputs: AttributeSet = AttributeSet(order)

  override def inputRDDs(): Seq[RDD[InternalRow]] = withBounds(child.asInstanceOf[CodegenSupport].inputRDDs())

  override protected def doProduce(context: CodegenContext): String = child.asInstanceOf[CodegenSupport].produce(context, this)

  override def doConsume(context: CodegenContext, input: Seq[ExprCode], row: ExprCode): String = {
    val key = GenerateUnsafeProjection.createCode(context, BindReferences.bindReferences(order.map(_.child), child.output))
    val value = context.freshName("range")
    s"""${key.code}
       |int $value = ${context.addReferenceObj("ranges", ranges)}.valueFor(${key.value});
       |""".stripMargin + consume(context, input :+ ExprCode.forNonNullValue(JavaCode.variable(value, IntegerType)))
  }

  override protected def doExecute(): RDD[InternalRow] = {
    val (keys, input, columns, shipped) = (order.map(_.child), child.output, output, ranges)
    withBounds(child.execute()).mapPartitions { each =>
      val (keyOf, asUnsafe) = (UnsafeProjection.create(keys, input), UnsafeProjection.create(columns, columns))
      val (joined, added) = (new JoinedRow, new SpecificInternalRow(Seq(IntegerType)))
      each.map { row =>
        added.setInt(0, shipped.valueFor(keyOf(row)))
        asUnsafe(joined(row, added))
      }
    }
  }

  /** Code is generated before anything runs, but the sample needs the join's shuffle, which making `rows` has written. */
  private def withBounds[T](rows: T): T = {
    ranges.cutOnce(partitionerBy(SessionScope.run(session)(overSample(child)).getOrElse(child).execute()))
    rows
  }

  private def partitionerBy(sample: RDD[InternalRow]): RangePartitioner[InternalRow, Null] = {
    val (keys, input) = (order.map(_.child), child.output)
    implicit val ofKeys: Ordering[InternalRow] = new LazilyGeneratedOrdering(order.zipWithIndex.map { case (each, index) =>
      SortOrder(BoundReference(index, each.dataType, nullable = true), each.direction, each.nullOrdering, Nil)
    })
    val sampledKeys = sample.mapPartitions { each =>
      val keyOf = UnsafeProjection.create(keys, input)
      each.map(row => (keyOf(row).copy(): InternalRow, null))
    }
    new RangePartitioner(partitions, sampledKeys, ascending = true, conf.rangeExchangeSampleSizePerPartition)
  }

  /** The same operators over a sample of our join. None if the join has become Spark's. */
  private def overSample(plan: SparkPlan): Option[SparkPlan] = {
    def through(index: Int) = overSample(plan.children(index)).map(rows => plan.withNewChildren(plan.children.updated(index, rows)))
    plan match {
      case join: LowerJoin =>
        val (layouts, columns) = (join.operands.layouts, Expressions.list(join.output))
        join.lazyTasks.map(_.sample(WithRangeExec.RowsPerRange * partitions)).map { outputs =>
          RDDScanExec(join.output, outputs.flatMap(OutputRows.of(_, layouts, columns).asScala), "sample")
        }
      case _: ColumnarToRowExec => overSample(plan.children.head)
      case _: WholeStageCodegenExec | _: InputAdapter | _: ProjectExec | _: FilterExec | _: GenerateExec => through(0)
      case lookup: BroadcastHashJoinExec => through(if (lookup.buildSide == BuildRight) 0 else 1)
      case _ => None
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): WithRangeExec = copy(child = newChild)
}

private object WithRangeExec {

  /** Several times what Spark keeps of a sample, since a filter may follow. */
  private val RowsPerRange = 2000L
}
