package io.evenjoin.spark.tableformat

import io.evenjoin.spark.scan.StoredNames
import io.evenjoin.storage.scan.FieldRenames
import java.util.Locale
import org.apache.parquet.schema.{GroupType, MessageType, PrimitiveType, Type}
import org.apache.parquet.schema.LogicalTypeAnnotation.{listType, mapType}
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils.{getFieldId, hasFieldId}
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructField, StructType}
import scala.collection.compat._
import scala.jdk.CollectionConverters._

/**
 * Finds a table's fields in a file, as the table's format does.
 *
 * @param keys the columns as the format looks for them: by the id in a field's metadata, or else by its name
 * @param fits whether a plain scan reads such a leaf as the format would, for a field of this type
 * @param isNullIfAbsent whether one of `keys` is null in the rows of a file that lacks it
 */
final case class FieldSearch(keys: StructType, fits: (PrimitiveType, DataType) => Boolean, isNullIfAbsent: StructField => Boolean) {

  /**
   * None if a plain scan could give other values than the format's.
   *
   * @param columns `keys` under the names that the scan gives them
   */
  private[tableformat] def in(file: MessageType, columns: StructType): Option[StoredNames] = {
    val renames = new java.util.HashMap[java.util.List[String], String]

    def struct(group: GroupType, path: Vector[String], wanted: StructType, sought: StructType): Option[StructType] = {
      val stored = group.getFields.asScala.toVector
      val byName = stored.groupBy(field => lowerCase(field.getName))
      val byId = stored.groupBy(field => Option(field.getId).map(_.intValue))
      def rename(field: Type, name: String): Unit =
        if (name == field.getName) renames.remove((path :+ name).asJava): Unit
        else renames.put(java.util.List.copyOf((path :+ field.getName).asJava), name): Unit

      // A dropped field may have a name that is now another's.
      wanted.flatMap(field => byName.getOrElse(lowerCase(field.name), Nil)).foreach(old => rename(old, FieldSearch.Unused + old.getName))
      val fields = wanted.zip(sought).map { case (field, key) =>
        (if (hasFieldId(key)) byId.get(Some(getFieldId(key))) else byName.get(lowerCase(key.name))) match {
          // Spark may ignore the case of names.
          case Some(Seq(found)) if byName(lowerCase(found.getName)).size == 1 && (hasFieldId(key) || found.getName == key.name) =>
            rename(found, field.name)
            value(found, path, field.dataType, key.dataType).map(field.copy(found.getName, _))
          // Spark takes a struct for null if a file has none of its wanted fields.
          case None if path.isEmpty && isNullIfAbsent(key) && !(hasFieldId(key) && byId.contains(None)) =>
            Some(field.copy(name = FieldSearch.Unused + field.name))
          case _ => None
        }
      }
      Option.when(fields.forall(_.nonEmpty) && !(byName.keys ++ wanted.fieldNames).exists(PlainSnapshot.isReserved))(StructType(fields.flatten))
    }

    def value(stored: Type, above: Vector[String], wanted: DataType, key: DataType): Option[DataType] = {
      val path = above :+ stored.getName
      (stored, wanted, key) match {
        case _ if stored.isRepetition(Type.Repetition.REPEATED) => None
        case (leaf: PrimitiveType, _, _) => Option.when(fits(leaf, wanted))(wanted)
        case (group: GroupType, fields: StructType, sought: StructType) if group.getLogicalTypeAnnotation == null =>
          struct(group, path, fields, sought)
        case (FieldSearch.Entries("list", Seq(element)), list: ArrayType, sought: ArrayType) if stored.getLogicalTypeAnnotation == listType =>
          value(element, path :+ "list", list.elementType, sought.elementType).map(found => list.copy(elementType = found))
        case (FieldSearch.Entries(name, Seq(first, second)), map: MapType, sought: MapType) if stored.getLogicalTypeAnnotation == mapType =>
          for {
            keyType <- value(first, path :+ name, map.keyType, sought.keyType) if first.getName == "key"
            valueType <- value(second, path :+ name, map.valueType, sought.valueType)
          } yield map.copy(keyType, valueType)
        case _ => None
      }
    }

    struct(file, Vector.empty, columns, keys).map(StoredNames(_, new FieldRenames(java.util.Map.copyOf(renames))))
  }

  private def lowerCase(name: String) = name.toLowerCase(Locale.ROOT)
}

object FieldSearch {

  /** Begins a name that only the table has, or only the file. */
  private val Unused = PlainSnapshot.Prefix + "unused_"

  /** The name and the fields of the repeated group inside a list or a map. */
  private object Entries {
    def unapply(outer: GroupType): Option[(String, Seq[Type])] = PartialFunction.condOpt(outer.getFields.asScala.toList) {
      case List(entries: GroupType) if entries.isRepetition(Type.Repetition.REPEATED) => (entries.getName, entries.getFields.asScala.toList)
    }
  }
}
