package io.evenjoin.spark.shim

import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types.DataType

/** An expression that calls a static method. Java would have to give every argument of its constructor, and those vary by release. */
object StaticCall {

  /** It is null exactly if its argument is. */
  def of(owner: Class[_], method: String, result: DataType, argument: Expression): Expression =
    StaticInvoke(owner, result, method, Seq(argument), returnNullable = false)
}
