package io.evenjoin.spark.sql

import io.evenjoin.spark.execution.lineage.WatchedCaches
import io.evenjoin.spark.rerun.{FailedOperators, PassThroughExec}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.{InternalRow, SQLConfHelper}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec

/**
 * Adaptive execution fills a plan's caches before it hands out the plan's RDD, but Spark uses it only for a plan with an exchange,
 * and our join has none. So this fills those that would read their inputs, or fail, only after an overwrite's deletion. In an
 * adaptive plan it sees no scan.
 */
object FillLateCaches extends ColumnarRule with SQLConfHelper {
  override def preColumnarTransitions: Rule[SparkPlan] = plan => {
    val late = KeepWriteSafe.lateScans(plan).filter(_.isInstanceOf[InMemoryTableScanExec])
    if (late.isEmpty || !conf.adaptiveExecutionEnabled || !WriteFallbackReasons.runsOurJoin(plan)) plan
    else plan.transformUp { case scan: InMemoryTableScanExec if late.exists(_ eq scan) => FillLateCacheExec(scan) }
  }
}

final case class FillLateCacheExec(child: SparkPlan) extends PassThroughExec {
  override protected def doExecute(): RDD[InternalRow] = FailedOperators.addOnFailure(this) {
    child.collect { case scan: InMemoryTableScanExec => WatchedCaches.read(scan.baseCacheRDD()) }
    child.execute()
  }

  override protected def withNewChildInternal(newChild: SparkPlan): FillLateCacheExec = copy(child = newChild)
}
