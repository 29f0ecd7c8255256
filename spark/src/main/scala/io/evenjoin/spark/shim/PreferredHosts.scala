package io.evenjoin.spark.shim

import java.util.{List => JavaList}
import org.apache.spark.SparkContext
import org.apache.spark.rdd.RDD
import scala.jdk.CollectionConverters._
import scala.reflect.ClassTag

/** Java cannot call `makeRDD` on both releases of Scala, whose `Seq` are different types. */
object PreferredHosts {

  /** An RDD with a partition for each split, which holds that split's item and prefers its hosts. */
  def rdd[S, T <: AnyRef](spark: SparkContext, splits: JavaList[S], item: S => T, hosts: S => JavaList[String]): RDD[T] =
    spark.makeRDD[T](splits.asScala.toList.map(split => (item(split), hosts(split).asScala.toList)))(
      ClassTag.AnyRef.asInstanceOf[ClassTag[T]])
}
