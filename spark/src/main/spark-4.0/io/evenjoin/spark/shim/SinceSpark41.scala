package io.evenjoin.spark.shim

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.types.{ArrayType, StringType, StructType}

/** What Spark 4.1 added or changed, for Spark 4.0. The file of this name in `src/main/spark-4.1+` says what each is for. */
object SinceSpark41 {
  def ansiSum(value: Expression): Sum = Sum(value, EvalMode.ANSI)

  def evalMode(sum: Sum): EvalMode.Value = sum.evalMode

  def hashKeys(left: Seq[Expression], right: Seq[Expression]): Option[(Seq[Expression], Seq[Expression])] =
    Option.when((left ++ right).forall(key => isBinaryStable(key.dataType)))((left, right))

  def collationKey(key: Expression): Expression = key.dataType match {
    case plain if isBinaryStable(plain) => key
    case _: StringType => CollationKey(key)
    case struct: StructType =>
      val fields = CreateNamedStruct(struct.indices.flatMap(index => Seq(Literal(s"_$index"), collationKey(GetStructField(key, index)))))
      If(IsNull(key), Literal(null, fields.dataType), fields)
    case array: ArrayType =>
      val element = NamedLambdaVariable("element", array.elementType, array.containsNull)
      ArrayTransform(key, LambdaFunction(collationKey(element), Seq(element)))
    case other => throw new IllegalArgumentException(s"Spark cannot join on a key of the type ${other.sql}")
  }
}
