package io.evenjoin.spark.plan

import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.sql.catalyst.expressions.{Expression, InputFileName, Literal, MonotonicallyIncreasingID, Nondeterministic}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation

/** Tags the joins of a `MERGE` that are ours if they are large, even without skew. */
object Merges {
  private val OfMerge = TreeNodeTag[Unit]("evenjoin.ofMerge")

  /**
   * Call it for each query of the statement, before its joins are planned. Nothing of ours could start the statement over,
   * so a join that may come out differently after a loss is left out.
   */
  def noteJoinsIn(query: LogicalPlan): Unit = (query +: query.subqueriesAll).foreach(note)

  private[plan] def isTagged(join: Join): Boolean = join.getTagValue(OfMerge).nonEmpty

  private def note(plan: LogicalPlan): Unit = if (ignoresOrder(plan)) {
    if (plan.isInstanceOf[Join] && !TagSharedSides.mayDiffer(withoutBookkeeping(plan))) plan.setTagValue(OfMerge, ())
    plan.children.foreach(note)
  }

  private def ignoresOrder(node: LogicalPlan): Boolean = !node.expressions.exists(_.exists(isDrawn)) && (node match {
    case _: Command | _: MergeRows | _: Project | _: Filter | _: Join | _: Union | _: Generate | _: Aggregate => true
    case _: Sort | _: RepartitionOperation | _: RebalancePartitions => true
    case window: Window => !window.partitionSpec.forall(_.foldable)
    // Delta writes its deletion vectors in such a step.
    case step: MapPartitions => step.func.getClass.getName.startsWith("org.apache.spark.sql.delta.")
    case _: WindowGroupLimit | _: SerializeFromObject | _: DeserializeToObject => true
    case _ => false
  })

  private def isDrawn(value: Expression): Boolean = value.isInstanceOf[Nondeterministic] && !isCounter(value)

  /** Delta's counters give their first child's value. They are called nondeterministic only so that they stay where they are. */
  private def isCounter(value: Expression): Boolean =
    Seq("IncrementMetric", "ConditionalIncrementMetric").exists(name => value.getClass.getName == s"org.apache.spark.sql.delta.metric.$name")

  /** A scan gives its rows the same numbers and file names each time. Delta's copy of the source is never computed again. */
  private def withoutBookkeeping(join: LogicalPlan): LogicalPlan = ScannedFiles.withoutStages(join).transformUp {
    case target: DataSourceV2ScanRelation if target.relation.table.getClass.getSimpleName == "RowLevelOperationTable" => LocalRelation(target.output)
    case copy: LogicalRDD if copy.rdd.isCheckpointed => LocalRelation(copy.output)
    case scan: Project if !scan.exists(node => node.children.nonEmpty && !node.isInstanceOf[Project] && !node.isInstanceOf[Filter]) =>
      scan.transformExpressions { case id @ (_: MonotonicallyIncreasingID | _: InputFileName) => Literal.default(id.dataType) }
  }.transformAllExpressions { case counter if isCounter(counter) => counter.children.head }
}
