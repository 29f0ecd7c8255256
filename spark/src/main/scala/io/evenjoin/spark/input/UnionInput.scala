package io.evenjoin.spark.input

import io.evenjoin.core.stream.StoredWidth
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import io.evenjoin.core.batch.{Batch, BatchSource, Dictionary, Volume}
import io.evenjoin.core.key.Key
import io.evenjoin.core.spec.Tuning
import io.evenjoin.spark.execution.side.{JoinInput, Measurement}
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.shim.FileScans
import org.apache.spark.rdd.{RDD, UnionRDD}
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeMap, Expression}
import org.apache.spark.sql.execution.{SparkPlan, UnionExec}

/** A `UNION ALL` of sides that our reader reads. Its partitions are those of its branches, one after another. */
private final class UnionInput private (branches: Seq[UnionInput.Branch]) extends JoinInput {
  import UnionInput.Branch

  private val allRows = branches.map(_.input.storedRows).sum.max(1L).toDouble
  private val allBytes = branches.map(_.listedBytes).sum.max(1L).toDouble

  override def scan(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[Batch] = sources(columns, dictionaries, tuning, coverage).flatMap(_.all().asScala)

  override def sources(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[BatchSource] = {
    // The sample of a filtered side is not scaled up, so no branch may leave out rows.
    val read = if (isFiltered) JoinInput.Coverage.ALL else coverage
    val parts = branches.map(branch => branch.input.sources(branch.own(columns), dictionaries, share(branch, tuning), read))
    new UnionRDD(parts.head.context, parts)
  }

  /** Those of the largest branch serve all. A column gets none if any branch has it twice, since it is read only once. */
  override def dictionaries(columns: java.util.List[Attribute], key: Key, tuning: Tuning): java.util.Map[Integer, Dictionary] = {
    val largest = branches.maxBy(_.input.storedRows)
    val chosen = new java.util.HashMap[Integer, Dictionary](largest.input.dictionaries(largest.own(columns), key, tuning))
    chosen.keySet.removeIf(index => branches.exists(_.hasTwice(columns, index)))
    chosen
  }

  override def sizesByPartition(tuning: Tuning): java.util.Optional[java.util.List[Volume]] =
    java.util.Optional.of(Expressions.list(branches.flatMap(sizes(_, tuning))))

  override def measure(tuning: Tuning): java.util.Optional[Measurement[_]] =
    Measurement.together(Expressions.list[Measurement[_]](branches.flatMap(branch => branch.input.measure(share(branch, tuning)).toScala)))

  override def profiled(tuning: Tuning, rows: java.util.List[java.lang.Long]): Unit = if (isFiltered) {
    val pieces = FileInput.pieces(rows, tuning)
    val starts = branches.scanLeft(0)(_ + sizes(_, tuning).size)
    for ((branch, index) <- branches.zipWithIndex)
      branch.input.divide(share(branch, tuning), pieces.subList(starts(index), starts(index + 1)))
  }

  override def isFiltered: Boolean = branches.exists(_.input.isFiltered)

  override def sampleWidth: java.util.Optional[StoredWidth] = branches.maxBy(_.input.storedRows).input.sampleWidth

  override def isComputed: Boolean = false

  override def storedBytes: Long = if (branches.forall(_.side.isPlain)) branches.map(_.listedBytes).sum else 0L

  private def sizes(branch: Branch, tuning: Tuning): Seq[Volume] = Expressions.seq(branch.input.sizesByPartition(share(branch, tuning)).get)

  /** A branch is cut for its share of the cores, so that a union has about as many tasks as one table of its size. */
  private def share(branch: Branch, tuning: Tuning): Tuning =
    tuning.withCores(math.ceil(tuning.cores * math.max(branch.input.storedRows / allRows, branch.listedBytes / allBytes)).toInt.max(1))
}

private object UnionInput {

  /** @param columns the branch's own column for each of the side's */
  private final class Branch(val side: FileSide, val input: FileInput, columns: AttributeMap[Attribute]) {
    val listedBytes: Long = FileScans.listedBytes(side.scan)

    def own(wanted: java.util.List[Attribute]): java.util.List[Attribute] = Expressions.list(Expressions.seq(wanted).map(columns))

    def hasTwice(wanted: java.util.List[Attribute], index: Int): Boolean = {
      val stored = Expressions.seq(own(wanted)).map(input.origin(_).exprId)
      stored.count(_ == stored(index)) > 1
    }
  }

  /** Reads the footers. None unless the side is a union, at most renamed, and our reader takes every branch. */
  def open(child: SparkPlan, droppedIfNull: Seq[Expression]): Option[UnionInput] = for {
    pipeline <- SidePipeline.of(child, droppedIfNull)(_.isInstanceOf[UnionExec]).filter(_.isPlain)
    sides <- all(pipeline.source.children) { branch =>
      val ofUnion = AttributeMap(pipeline.source.output.zip(branch.output))
      val columns = AttributeMap(child.output.map(column => column -> ofUnion(pipeline.origin(column))))
      val keys = droppedIfNull.map(_.transformUp { case column: Attribute => columns(column) })
      // Where the first branch has one column twice, only Spark knows which of another branch's stands for it.
      FileSide.of(branch, keys).filter(_ => ofUnion.size == branch.output.size).map((_, columns))
    }
    branches <- all(sides) { case (side, columns) =>
      side.open().map(reader => new Branch(side, new FileInput(side.on(reader), reader), columns))
    }
  } yield {
    // A branch without rows has no split, and yet its RDD has a partition.
    val withRows = branches.filter(_.input.storedRows > 0)
    new UnionInput(if (withRows.isEmpty) branches.take(1) else withRows)
  }

  private def all[A, B](items: Seq[A])(each: A => Option[B]): Option[Vector[B]] =
    items.foldLeft(Option(Vector.empty[B]))((found, item) => found.flatMap(earlier => each(item).map(earlier :+ _)))
}
