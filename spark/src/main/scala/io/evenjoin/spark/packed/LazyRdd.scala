package io.evenjoin.spark.packed

import scala.reflect.ClassTag

import org.apache.spark.{Dependency, OneToOneDependency, Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD

/**
 * An RDD that is built only when a job needs it. Spark asks a source for its RDD while planning,
 * even for EXPLAIN.
 */
private final class LazyRdd[T: ClassTag](spark: SparkContext, @transient private val make: () => RDD[T])
    extends RDD[T](spark, Nil) {
  override protected def getDependencies: Seq[Dependency[_]] = Seq(new OneToOneDependency(make()))
  override protected def getPartitions: Array[Partition] = firstParent[T].partitions
  override def compute(partition: Partition, context: TaskContext): Iterator[T] =
    firstParent[T].iterator(partition, context)
}
