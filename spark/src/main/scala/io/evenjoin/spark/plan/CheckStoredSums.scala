package io.evenjoin.spark.plan

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import java.nio.charset.StandardCharsets.ISO_8859_1
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateFunction, DeclarativeAggregate}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.streaming.WriteToStream
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{ColumnarRule, FilterExec, SparkPlan}
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec

/**
 * Stops a stream whose checkpoint has the state of the exact sums that version 0.3.0 used for compared ones. Spark's
 * own sum would take the place and length of those bytes for a double. That version chose the form for each micro-batch, and
 * Spark records only the first one's schema. So the rows are checked as well as the schema.
 */
private[spark] object CheckStoredSums extends ColumnarRule {
  private val Compared = TreeNodeTag[Unit]("evenjoin.comparedInStream")

  /** Bytes that begin 16 bytes to 64 KB into their row read as a double in this range, which is 3e-313 to 1e-309. */
  private val (least, greatest) = (java.lang.Double.longBitsToDouble(16L << 32), java.lang.Double.longBitsToDouble(1L << 48))

  private[plan] def tag(aggregate: LogicalPlan): Unit = aggregate.setTagValue(Compared, ())

  /** Spark would refuse the schema too, but would advise to turn its check off. */
  def checkSchema(spark: SparkSession)(plan: LogicalPlan): Unit = plan match {
    case write: WriteToStream if storesSumsAndNoObjects(write.inputQuery) =>
      val state = new Path(write.resolvedCheckpointLocation, "state")
      val files = state.getFileSystem(spark.sessionState.newHadoopConf())
      val operators = if (files.exists(state)) files.listStatus(state).toSeq else Nil
      for (schema <- operators.map(operator => new Path(operator.getPath, "0/_metadata/schema")) if files.exists(schema)) {
        val in = files.open(schema)
        val text = try new String(in.readAllBytes(), ISO_8859_1) finally in.close()
        if (text.contains(""""name":"buf","type":"binary"""")) throw refusal
      }
    case _ =>
  }

  private def storesSumsAndNoObjects(query: LogicalPlan): Boolean = {
    val functions = query.collect { case aggregate: Aggregate if aggregate.isStreaming => aggregate.expressions }.flatten
      .flatMap(_.collect { case function: AggregateFunction => function })
    functions.exists(ComparedSums.addsDoubles) && functions.forall(_.isInstanceOf[DeclarativeAggregate]) &&
      !query.exists(_.output.exists(_.name == "buf"))
  }

  override def preColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan = {
      val sums = AttributeSet(plan.collect {
        case aggregate: BaseAggregateExec if aggregate.logicalLink.exists(_.getTagValue(Compared).nonEmpty) =>
          aggregate.aggregateExpressions.map(_.aggregateFunction).filter(ComparedSums.addsDoubles).map(_.inputAggBufferAttributes.head)
      }.flatten)
      if (sums.isEmpty) plan else plan.transformUp {
        // By name, since these operators' package differs between lines of Spark.
        case state if state.nodeName.contains("StateStore") =>
          state.output.filter(sums.contains).map(isNoBytes).reduceOption[Expression](And(_, _)).fold(state)(FilterExec(_, state))
      }
    }
  }

  private def isNoBytes(sum: Attribute): Expression = If(
    And(GreaterThan(sum, Literal(least)), LessThan(sum, Literal(greatest))),
    IsNull(new RaiseError(Literal(refusal.getMessage))),
    Literal.TrueLiteral)

  private def refusal: EvenJoinException = new EvenJoinException(
    ErrorCode.CORRUPT_INPUT,
    "The stream's checkpoint holds sums in the form of evenjoin 0.3.0, which cannot be read, and which may have given wrong rows.",
    "Start the stream with a new checkpoint and output, from the first input that its sums need. Keep the check of the state's schema on.")
}
