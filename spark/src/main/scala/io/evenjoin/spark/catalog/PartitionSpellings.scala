package io.evenjoin.spark.catalog

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.RunningJobs
import io.evenjoin.storage.store.{Concurrently, Location, Store}
import io.evenjoin.storage.table.{PartitionColumn, TableFiles}
import java.io.FileNotFoundException
import java.nio.file.AccessDeniedException
import org.apache.hadoop.fs.{FileStatus, FileSystem, Path}
import org.apache.hadoop.security.AccessControlException
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.{getPartitionPathString, unescapePathName}
import org.apache.spark.sql.catalyst.expressions.{Cast, EvalMode, Literal}
import org.apache.spark.sql.types.{ByteType, DataType, IntegerType, LongType, ShortType, StringType, StructField, StructType}
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * Another program may have named a partition `day=01`, where Spark writes `day=1` for the same number. An overwrite replaces
 * only the folder of its own spelling, and readers would get the old rows beside the new.
 *
 * @param columns the partition columns, the outermost first
 * @param normalize gives one text for all texts of a value
 */
private[spark] final class PartitionSpellings(
    files: FileSystem,
    root: Path,
    columns: StructType,
    normalize: (String, DataType) => String = PartitionSpellings.inSpark) {
  private val conf = PartitionSpellings.conf

  /** @param replaced folders of one depth, as the writer spells them */
  def requireNoOther(replaced: Seq[String], catalog: Option[CatalogPartitions]): Unit = if (replaced.nonEmpty) {
    val wanted = replaced.map(levelsOf)
    val isOnTheWay = wanted.flatMap(_.inits).toSet
    val isMeant = isOnTheWay ++ wanted.flatMap(inSpark(_).inits)
    val depth = wanted.head.size
    def inFolders(spell: Seq[String] => Seq[String]) =
      (1 to depth).foldLeft(Seq(Seq.empty[String]))((parents, _) => foldersIn(parents).filter(name => isMeant(spell(name))))
        .filter(name => !isOnTheWay(name) && list(name).exists(entry => TableFiles.isVisible(entry.getPath.getName)))
    val others = catalog.flatMap(_.names) match {
      // A catalog keeps values, and each has its own way to escape them.
      case Some(names) =>
        names.map(name => respelt(levelsOf(name).take(depth), unescapePathName, (value, _) => value))
          .filter(name => isOnTheWay(inSpark(name)) && !isOnTheWay(name))
      case None => inFolders(inSpark)
    }
    // Spark misreads a letter that is escaped as UTF-8, so a catalog has such a folder under another value.
    val misread = if (replaced.forall(_.forall(_ < 128))) Nil else inFolders(fromUtf8).filter(name => fromUtf8(name) != inSpark(name))
    val spellings = others.map(name => name -> inSpark(name)) ++ misread.map(name => name -> fromUtf8(name))
    for ((other, value) <- spellings.headOption; ours = wanted.find(inSpark(_) == value).getOrElse(value)) throw new EvenJoinException(
      ErrorCode.OUTPUT_EXISTS,
      s"$root has the partition ${other.mkString("/")}, which readers take for ${ours.mkString("/")}. " +
        "The write spells that otherwise, and would leave its rows.",
      "Rename or drop that partition, or write its values in a type that has that spelling, such as STRING.")
  }

  /** Each job looks for the others while it holds its own lease, so of two that commit at once, at least one sees the other. */
  private def requireNoOtherUnderWay(folder: String): Unit = {
    val wanted = levelsOf(folder)
    def isMeant(levels: Seq[String]) = inSpark(wanted).startsWith(inSpark(levels))
    for {
      parent <- wanted.init.foldLeft(Seq(Seq.empty[String]))((parents, _) => foldersIn(parents).filter(isMeant))
      entry <- list(parent).map(_.getPath)
      other <- Option(RunningJobs.outputOf(entry.getName).orElse(null)).map(parent :+ _) if other != wanted && isMeant(other)
      if RunningJobs.isAlive(Store.at(entry.getParent.toUri, () => files.getConf), entry.getName)
    } throw new EvenJoinException(
      ErrorCode.OUTPUT_EXISTS,
      s"Another job is writing the partition ${other.mkString("/")} of $root, which readers take for $folder.",
      "Give both jobs the same spelling, or stop one of them.")
  }

  /** Spark reads either a partition's folder or the files that lie beside it, and says nothing of the others. */
  def requireNoFileBeside(folder: String): Unit =
    for {
      parent <- levelsOf(folder).inits.drop(1)
      file <- list(parent) if file.isFile && file.getPath.getName.endsWith(".parquet") && TableFiles.isVisible(file.getPath.getName)
    } throw new EvenJoinException(
      ErrorCode.OUTPUT_EXISTS,
      s"${file.getPath} would lie beside the folder of the partition $folder, and readers would not get both.",
      "Move the files that are there into a partition, or choose another folder.")

  private def levelsOf(folder: String): Seq[String] = folder.split('/').toList

  private def inSpark(levels: Seq[String]): Seq[String] = respelt(levels, unescapePathName, normalize)

  private def fromUtf8(levels: Seq[String]): Seq[String] = respelt(levels, PartitionColumn.unescaped, normalize)

  private def respelt(levels: Seq[String], unescape: String => String, spell: (String, DataType) => String): Seq[String] =
    levels.zip(columns).map { case (level, column) =>
      level.split("=", 2).map(unescape) match {
        case Array(name, value) if conf.resolver(name, column.name) => getPartitionPathString(column.name, spell(value, column.dataType))
        case _ => level
      }
    }

  private def foldersIn(parents: Seq[Seq[String]]): Seq[Seq[String]] =
    Concurrently.map(parents.asJava, (parent: Seq[String]) => list(parent).filter(_.isDirectory).map(parent :+ _.getPath.getName))
      .asScala.toSeq.flatten

  private def list(folder: Seq[String]): Seq[FileStatus] =
    try files.listStatus(Location.child(root, folder.mkString("/"))).toSeq
    catch { case _: FileNotFoundException | _: AccessDeniedException | _: AccessControlException => Nil }
}

object PartitionSpellings extends SQLConfHelper {
  private val isIntegral = Set[DataType](ByteType, ShortType, IntegerType, LongType)

  /**
   * For one partition whose values are only known as text. Others may escape it differently, as in `site=New%20York`, and
   * readers infer the values' types. Nor may a file lie beside it.
   */
  def requireNoOtherOf(files: FileSystem, root: Path, columns: java.util.List[String], folder: String): Unit = {
    val texts = StructType(columns.asScala.toSeq.map(StructField(_, StringType)))
    val table = new PartitionSpellings(files, root, texts, (text, _) => InferredPartitionValue.of(text, conf.sessionLocalTimeZone))
    table.requireNoOtherUnderWay(folder)
    table.requireNoOther(Seq(folder), None)
    table.requireNoFileBeside(folder)
  }

  /** The text that Spark writes for the value that it reads from this text. */
  private[spark] def inSpark(text: String, dataType: DataType): String = {
    val zone = Some(conf.sessionLocalTimeZone)
    // A reader that finds both 1.0 and 1 takes them for one fraction.
    val whole = Try(new java.math.BigDecimal(text).longValueExact.toString).filter(_ => isIntegral(dataType)).getOrElse(text)
    Option(Cast(Cast(Literal(whole), dataType, zone, EvalMode.TRY), StringType, zone).eval()).fold(text)(_.toString)
  }
}
