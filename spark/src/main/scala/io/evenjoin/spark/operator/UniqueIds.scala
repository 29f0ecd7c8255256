package io.evenjoin.spark.operator

import io.evenjoin.core.batch.{Batch, LongColumn}
import io.evenjoin.spark.execution.side.JoinInput.Coverage
import io.evenjoin.spark.execution.{ClusterSize, TuningSettings}
import io.evenjoin.spark.input.PlanInput
import io.evenjoin.spark.rows.{Expressions, JavaSerialized}
import io.evenjoin.spark.shim.{ShuffleFiles, TaskMemory}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}
import org.apache.spark.sql.types.{IntegerType, LongType}
import org.apache.spark.{HashPartitioner, ShuffleDependency, TaskContext}
import org.roaringbitmap.longlong.Roaring64NavigableMap

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

/**
 * Tries to prove that no two rows have the same id. Serial numbers fit in small bitmaps, which the driver merges. Any
 * other ids are checked by a shuffle of their hashes; see [[IdHashes]].
 */
private object UniqueIds {
  private val MaxBitmapBytes = 128L << 20

  def in(rows: SparkPlan, ids: Seq[Expression]): Boolean = {
    val spark = rows.session.sparkContext
    val projected = ProjectExec(ids.map(Alias(_, "id")()), rows)
    val input = new PlanInput(projected, droppedIfNull = Nil)
    val tuning = TuningSettings.of(spark, rows.conf, ClusterSize.now(spark, input.sourceBytes), /* fixedOrder = */ false)
    val batches = input.scan(Expressions.list(projected.output), java.util.Collections.emptyMap(), tuning, Coverage.ALL)
    val isNumber = Seq(Seq(IntegerType), Seq(LongType)).contains(ids.map(_.dataType))
    (if (isNumber) byBitmaps(batches) else None).getOrElse {
      // If the number of rows is unknown, assume that each takes at least half a byte in its file.
      val mostRows = input.sizesByPartition(tuning).toScala.fold(2.0 * input.sourceBytes)(_.asScala.map(_.rows).sum)
      byHashes(batches, IdHashes.of(ids.size, mostRows, tuning.cores, tuning.taskMemoryBytes))
    }
  }

  private def byHashes(batches: RDD[Batch], hashes: IdHashes): Boolean = {
    val chunks = batches.mapPartitions { each =>
      hashes.chunks(each.asJava).asScala.map { case (partition, chunk) => (partition.intValue, chunk) }
    }
    val shuffled = chunks.partitionBy(new HashPartitioner(hashes.partitions))
    val verdicts = shuffled.mapPartitions { each =>
      TaskMemory.reserve(TaskContext.get, hashes.slots.toLong * java.lang.Long.BYTES)
      Iterator(hashes.areDistinct(each.map(_._2).asJava))
    }
    def shuffleIds = shuffled.dependencies.collect { case shuffle: ShuffleDependency[_, _, _] => Int.box(shuffle.shuffleId) }
    val areUnique = verdicts.collect().forall(identity)
    // After an interrupt the job may still run, so its shuffle is then left to Spark's cleaner.
    ShuffleFiles.remove(batches.context, shuffleIds.asJava)
    areUnique
  }

  /** None if an id is null, or the bitmaps are too large. */
  private def byBitmaps(batches: RDD[Batch]): Option[Boolean] = {
    val maxBytes = MaxBitmapBytes / batches.getNumPartitions.max(1)
    val parts = batches.mapPartitions(each => Iterator(bitmapOf(each, maxBytes))).collect()
    Some(parts.flatten).filter(_.length == parts.length).map { found =>
      val all = new Roaring64NavigableMap
      found.foreach { case (bitmap, _) => all.or(bitmap.deserialize()) }
      all.getLongCardinality == found.map(_._2).sum
    }
  }

  private def bitmapOf(batches: Iterator[Batch], maxBytes: Long): Option[(JavaSerialized[Roaring64NavigableMap], Long)] = {
    val bitmap = new Roaring64NavigableMap
    var rows = 0L
    def fits = bitmap.getLongSizeInBytes <= maxBytes || { bitmap.runOptimize(); bitmap.getLongSizeInBytes <= maxBytes / 2 }
    val complete = batches.forall { batch =>
      val column = batch.column(0).asInstanceOf[LongColumn]
      (0 until batch.rows).foreach(row => bitmap.addLong(column.values()(row)))
      rows += batch.rows
      (column.nulls == null || !column.nulls.take(batch.rows).contains(true)) && fits
    }
    Some(bitmap).filter(_ => complete).map(found => (new JavaSerialized(found), rows))
  }
}
