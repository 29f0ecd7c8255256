package io.evenjoin.spark.statement

import java.io.{ByteArrayOutputStream, NotSerializableException, ObjectOutputStream}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.commons.codec.digest.DigestUtils
import org.apache.commons.io.IOUtils
import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions.{Expression, LeafExpression, Literal, PythonUDF, ScalaUDF, UserDefinedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{CollectMetrics, CTERelationDef, CTERelationRef, LocalRelation, LogicalPlan, SubqueryAlias, View}
import org.apache.spark.sql.connector.catalog.Table
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.jdbc.JDBCOptions
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.sources.BaseRelation

import io.evenjoin.spark.scan.{PinnedScans, ScannedFiles}
import io.evenjoin.spark.shim.PythonFunctions

/**
 * A digest of all that a statement says, and of nothing that it finds. It is equal for a statement and its retry, whatever the
 * tables hold by then, and differs for any other statement.
 *
 * {{{
 *   in the analysed plan              in the digest
 *   operators, expressions, values    every field, as in a StatementDigest
 *   a table                           its place or name, its reader's options, and a version that the user chose
 *   a column                          how it is computed, if the statement uses it: see UsedColumns
 *   a user's function                 the values that it holds, and the code of its classes
 *   anything else, such as an RDD     nothing: the statement has no identity
 * }}}
 */
private[spark] object StatementIdentity {

  /**
   * Left: what cannot be compared.
   *
   * @param names those under which the query's columns are written. Their order does not count, and nor do columns of nulls,
   *   which Spark adds for those that a statement does not name.
   * @param change plain data that says what the statement does with the rows
   */
  def of(query: LogicalPlan, names: Seq[String], change: Seq[Any]): Either[String, String] = {
    val columns = new UsedColumns(query)
    StatementDigest.ofAll(Seq(query, columns.written(names), change), skipsUnknown = false)(columns.over(tables.orElse(importedCode).orElse(standIns)))
  }

  /** The same without constants, local rows and functions' code, in which a program may put the time or the id of a try. */
  def outlineOf(query: LogicalPlan, names: Seq[String], change: Seq[Any]): Option[String] = {
    val columns = new UsedColumns(query)
    val blanks: PartialFunction[Any, Any] = {
      case _: Literal | _: LocalRelation => Nil
      case udf: Expression with UserDefinedExpression => udf.children
    }
    StatementDigest.ofAll(Seq(query, columns.written(names), change), skipsUnknown = true)(columns.over(blanks.orElse(tables.orElse(standIns)))).toOption
  }

  /** The identity that version 0.3 has stored, which has every column of every table. */
  def withAllColumns(parts: Any*): Either[String, String] = StatementDigest.ofAll(parts, skipsUnknown = false)(standIns)

  private def standIns: PartialFunction[Any, Any] = {
    val namedQueries = mutable.Map.empty[Long, Int]
    def number(id: Long) = namedQueries.getOrElseUpdate(id, namedQueries.size)
    val known: PartialFunction[Any, Any] = {
      case view: View => view.child
      case alias: SubqueryAlias => alias.child
      case query: CTERelationDef => (query.nodeName, number(query.id), query.child)
      case query: CTERelationRef => (query.nodeName, number(query.cteId), query.output)
      case variable: LeafExpression if variable.nodeName == "VariableReference" => Literal(variable.eval(), variable.dataType)
      case table: LogicalRelation => (table.output, table.schema, sourceOf(table.relation))
      case table: HiveTableRelation =>
        val storage = table.tableMeta.storage
        (table.output, table.schema, table.tableMeta.qualifiedName, storage.locationUri.mkString, storage.serde, storage.properties.toSeq.sorted)
      case table: DataSourceV2Relation => (table.output, table.schema, table.options.asScala.toSeq.sorted, sourceOf(table.table))
      case rows @ MicroBatch(batch) => (rows.output, rows.schema, batch.name)
      case options: JDBCOptions => (options.parameters - "password").toSeq.sorted
      case udf: ScalaUDF => (Try(codeOf(udf.function)).getOrElse(new Unknown(s"the function ${udf.name}")), udf.dataType, udf.children)
      case udf: PythonUDF if PythonFunctions.hasBroadcast(udf) => new Unknown(s"the broadcast variable of the function ${udf.name}")
    }
    known
  }

  private def importedCode: PartialFunction[Any, Any] = {
    case udf: PythonUDF if !PythonFunctions.hasBroadcast(udf) =>
      val pickle = PythonFunctions.pickleOf(udf)
      val modules = PythonModules.digests(pickle, PythonFunctions.searchPathOf(udf)).asScala.toList
      (DigestUtils.sha256Hex(pickle), modules, udf.evalType, udf.dataType, udf.children)
  }

  /** Tables without their columns, and rows without their observers, which have other ids in each try. */
  private def tables: PartialFunction[Any, Any] = {
    case observed: CollectMetrics => observed.child
    case table: LogicalRelation => Seq(sourceOf(table.relation))
    case table: HiveTableRelation =>
      val storage = table.tableMeta.storage
      (table.tableMeta.qualifiedName, storage.locationUri.mkString, storage.serde, storage.properties.toSeq.sorted)
    case table: DataSourceV2Relation => (table.options.asScala.toSeq.sorted, sourceOf(table.table))
  }

  /** Table formats are called by name, since their classes may be missing. */
  private def sourceOf(relation: BaseRelation): Any = relation match {
    case files: HadoopFsRelation =>
      val index = files.location
      val version =
        if (ScannedFiles.mayChange(index)) Nil
        else if (index.getClass.getName != "org.apache.spark.sql.delta.files.TahoeLogFileIndex") new Unknown(index.getClass.getSimpleName)
        else Seq("versionToUse", "partitionFilters").map(MethodUtils.invokeMethod(index, _))
      (files.fileFormat.toString, index.rootPaths.map(_.toString), (files.options - PinnedScans.Key).toSeq.sorted, version)
    case _ if relation.getClass.getName == "org.apache.spark.sql.execution.datasources.jdbc.JDBCRelation" => relation
    case _ => new Unknown(relation.getClass.getSimpleName)
  }

  private def sourceOf(table: Table): Any =
    if (table.getClass.getName != "org.apache.iceberg.spark.source.SparkTable") new Unknown(s"the table ${table.name}")
    else {
      // Since Spark 4.1, it names its current snapshot even if the user has chosen none.
      val isLatest = Option(FieldUtils.getField(table.getClass, "timeTravel", true)).exists(_.get(table) == null)
      (table.name, MethodUtils.invokeMethod(table, "branch"), if (isLatest) null else MethodUtils.invokeMethod(table, "snapshotId"))
    }

  /** Java's serialization only names the classes, and two shells or programs may give other code the same name. */
  private def codeOf(function: AnyRef): String = {
    val bytes = new ByteArrayOutputStream
    val stream = new ObjectOutputStream(bytes) {
      enableReplaceObject(true)

      /** A lambda is written with the class that holds its code. */
      override protected def annotateClass(kind: Class[_]): Unit =
        if (kind.getClassLoader != null && !kind.isArray) {
          val code = kind.getResourceAsStream(s"/${kind.getName.replace('.', '/')}.class")
          try write(IOUtils.toByteArray(code)) finally code.close()
        }

      /** A broadcast variable would be written as its number alone. */
      override protected def replaceObject(value: AnyRef): AnyRef =
        if (value.isInstanceOf[Broadcast[_]]) throw new NotSerializableException(value.toString) else value
    }
    stream.writeObject(function)
    stream.close()
    DigestUtils.sha256Hex(bytes.toByteArray)
  }
}

/** Stands for something that no digest can describe. */
private final class Unknown(val description: String)
