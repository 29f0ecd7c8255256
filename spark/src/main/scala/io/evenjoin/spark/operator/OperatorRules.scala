package io.evenjoin.spark.operator

import io.evenjoin.spark.rerun.FetchInOrder
import org.apache.spark.sql.SparkSessionExtensions

/** The rules that fit the operator to its neighbours. `EvenJoinRules` says when they run. */
private[spark] object OperatorRules {
  def inject(extensions: SparkSessionExtensions): Unit = {
    extensions.injectColumnar(_ => FetchInOrder)
    extensions.injectColumnar(_ => OrderPartialResults)
    extensions.injectColumnar(_ => ColumnarOutput)
  }
}
