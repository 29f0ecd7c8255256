package io.evenjoin.spark.scan

import java.io.Closeable
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Cast, EvalMode, Expression, Literal, UnsafeProjection}
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, NullType, StructType}
import scala.jdk.CollectionConverters._

/**
 * The types in which a table's files store its columns. A file with narrower types than the table's is read in its
 * own, and then cast. Spark's readers widen only some types, and none reads a column of the null type as another.
 */
final class FileSchemas(filesBySchema: java.util.Map[StructType, java.util.List[Path]]) {
  private val files = filesBySchema.asScala.toList

  private[scan] def needCasts(wanted: StructType): Boolean = files.exists { case (schema, _) => FileSchemas.asStored(wanted, schema) != wanted }

  /** @param build makes the format's reader of some columns. Filters have the table's types, so narrower files get none. */
  private[scan] def reader(wanted: StructType, partitions: StructType, filters: Seq[Filter])(
      build: (StructType, Seq[Filter]) => VersionCheck.Reader): VersionCheck.Reader = {
    val usual = build(wanted, filters)
    val narrower = (files.groupBy { case (schema, _) => FileSchemas.asStored(wanted, schema) } - wanted).flatMap { case (stored, groups) =>
      val read = StructType(stored.filter(_.dataType != NullType))
      val open = FileSchemas.casting(build(read, Nil), StructType(read ++ partitions), StructType(wanted ++ partitions))
      groups.flatMap(_._2.asScala).map(_ -> open)
    }
    if (narrower.isEmpty) usual else file => narrower.getOrElse(file.toPath, usual)(file)
  }
}

object FileSchemas {

  /** For a table whose files are all read in the table's types. */
  val Uniform = new FileSchemas(java.util.Collections.emptyMap())

  /** The wanted fields in their order, each with the file's type if the file has it. */
  private def asStored(wanted: StructType, stored: StructType): StructType = StructType(wanted.map { field =>
    val own = stored.find(_.name == field.name).orElse(stored.find(_.name.equalsIgnoreCase(field.name)))
    own.fold(field)(found => field.copy(dataType = typeAsStored(field.dataType, found.dataType)))
  })

  private def typeAsStored(wanted: DataType, stored: DataType): DataType = (wanted, stored) match {
    case (all: StructType, own: StructType) => asStored(all, own)
    case (all: ArrayType, own: ArrayType) => all.copy(elementType = typeAsStored(all.elementType, own.elementType))
    case (all: MapType, own: MapType) => all.copy(typeAsStored(all.keyType, own.keyType), typeAsStored(all.valueType, own.valueType))
    // Spark asks for the parts of a variant as a struct.
    case (_: StructType, own) if own != NullType => wanted
    case _ => stored
  }

  private def casting(open: VersionCheck.Reader, from: StructType, to: StructType): VersionCheck.Reader = {
    val casts: List[Expression] = to.toList.map { field =>
      val index = from.fieldNames.indexOf(field.name)
      if (index < 0) Literal(null, field.dataType)
      else Cast(BoundReference(index, from(index).dataType, nullable = true), field.dataType, Some("UTC"), EvalMode.ANSI)
    }
    file => new CastRows(open(file), UnsafeProjection.create(casts))
  }

  private final class CastRows(rows: Iterator[InternalRow], cast: UnsafeProjection) extends Iterator[InternalRow] with Closeable {
    override def hasNext: Boolean = rows.hasNext

    override def next(): InternalRow = cast(rows.next())

    override def close(): Unit = Some(rows).collect { case open: Closeable => open }.foreach(_.close())
  }
}
