package io.evenjoin.spark.rerun

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.plan.OtherExtensions
import java.nio.ByteBuffer
import java.util.zip.CRC32C
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.columnar.CachedBatch
import org.apache.spark.sql.execution.columnar.{DefaultCachedBatch, DefaultCachedBatchSerializer, InMemoryRelation}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.vectorized.ColumnarBatch
import org.apache.spark.storage.StorageLevel

/**
 * Spark's format of cached DataFrames, with checksums. A block on disk has none unless `spark.rdd.compress` is on, which no
 * extension is loaded early enough to set. Each batch gets one more buffer, with an int for its bounds and one for each column.
 */
final class ChecksummedCache extends DefaultCachedBatchSerializer {
  override def convertInternalRowToCachedBatch(rows: RDD[InternalRow], schema: Seq[Attribute], level: StorageLevel, conf: SQLConf): RDD[CachedBatch] =
    super.convertInternalRowToCachedBatch(rows, schema, level, conf).map(ChecksummedCache.withChecksums)

  override def buildFilter(filters: Seq[Expression], all: Seq[Attribute]): (Int, Iterator[CachedBatch]) => Iterator[CachedBatch] = {
    val byBounds = super.buildFilter(filters, all)
    (partition, batches) => byBounds(partition, batches.map(ChecksummedCache.checked(_, Nil)))
  }

  override def convertCachedBatchToInternalRow(batches: RDD[CachedBatch], all: Seq[Attribute], read: Seq[Attribute], conf: SQLConf): RDD[InternalRow] =
    super.convertCachedBatchToInternalRow(ChecksummedCache.checked(batches, all, read), all, read, conf)

  override def convertCachedBatchToColumnarBatch(
      batches: RDD[CachedBatch], all: Seq[Attribute], read: Seq[Attribute], conf: SQLConf): RDD[ColumnarBatch] =
    super.convertCachedBatchToColumnarBatch(ChecksummedCache.checked(batches, all, read), all, read, conf)
}

private[spark] object ChecksummedCache {

  private val Serializer: String = "spark.sql.cache.serializer"

  /** Spark keeps the first serializer that it is asked for. No session gets the setting, since settings identify a statement. */
  private def askSpark(): Unit = {
    val conf = new SQLConf
    conf.setConfString(Serializer, classOf[ChecksummedCache].getName)
    val choose = InMemoryRelation.getClass.getDeclaredMethod("getSerializer", classOf[SQLConf])
    choose.setAccessible(true)
    choose.invoke(InMemoryRelation, conf): Unit
  }

  /** Another engine may know the format by its class. */
  def install(spark: SparkSession): Unit =
    if (!spark.sessionState.conf.contains(Serializer) && !OtherExtensions.areIn(spark)) askSpark()

  private def withChecksums(cached: CachedBatch): CachedBatch = {
    val batch = cached.asInstanceOf[DefaultCachedBatch]
    val checksums = ByteBuffer.allocate(Integer.BYTES * (1 + batch.buffers.length)).putInt(ofBounds(batch))
    batch.buffers.foreach(column => checksums.putInt(of(column)))
    batch.copy(buffers = batch.buffers :+ checksums.array)
  }

  private def checked(batches: RDD[CachedBatch], all: Seq[Attribute], read: Seq[Attribute]): RDD[CachedBatch] = {
    val ordinals = read.map(column => all.indexWhere(_.exprId == column.exprId)).toList
    batches.map(checked(_, ordinals))
  }

  private def checked(cached: CachedBatch, ordinals: Seq[Int]): CachedBatch = {
    val batch = cached.asInstanceOf[DefaultCachedBatch]
    val checksums = ByteBuffer.wrap(batch.buffers.last).asIntBuffer
    if (checksums.get(0) != ofBounds(batch) || ordinals.exists(column => checksums.get(1 + column) != of(batch.buffers(column))))
      throw new EvenJoinException(
        ErrorCode.CORRUPT_INPUT,
        "A block of a cached DataFrame has changed since it was written.",
        "Unpersist the caches that the query reads, and run it again.")
    batch
  }

  /** A row's hash follows from its values. */
  private def ofBounds(batch: DefaultCachedBatch): Int = 31 * batch.stats.hashCode + batch.numRows

  private def of(column: Array[Byte]): Int = {
    val checksum = new CRC32C
    checksum.update(column, 0, column.length)
    checksum.getValue.toInt
  }
}
