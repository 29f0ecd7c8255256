package io.evenjoin.spark.shim

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.{ExternalCatalog, ExternalCatalogWithListener, SessionCatalog}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, SubqueryAlias}

/**
 * Holds back the drop by which `saveAsTable` begins an overwrite, so that [[SaveAsV1TableCommand]] can decide on it.
 * Spark has no extension point there. So this class stands between a session and its catalog, and passes every other call on.
 */
private final class DeferredDrop(shared: ExternalCatalogWithListener) extends ExternalCatalogWithListener(shared) {
  override def unwrapped: ExternalCatalog = shared.unwrapped

  override def dropTable(db: String, table: String, ignoreIfNotExists: Boolean, purge: Boolean): Unit = {
    val drop = () => shared.dropTable(db, table, ignoreIfNotExists, purge)
    val caller = new Throwable().getStackTrace.find(_.getMethodName != "dropTable")
    if (caller.exists(DeferredDrop.isWriters("saveAsTable"))) DeferredDrop.pending.set(Some(drop)) else drop()
  }
}

private object DeferredDrop {
  private val pending: ThreadLocal[Option[() => Unit]] = ThreadLocal.withInitial[Option[() => Unit]](() => None)

  /** `saveAsTable` analyses a read of the old table just before it drops it. */
  def installIfNeeded(spark: SparkSession, analysed: LogicalPlan): Unit =
    if (analysed.isInstanceOf[SubqueryAlias] && isWithin("saveAsTable")) {
      val catalog = spark.sessionState.catalog
      catalog.externalCatalog match {
        case shared: ExternalCatalogWithListener if !shared.isInstanceOf[DeferredDrop] =>
          FieldUtils.getDeclaredField(classOf[SessionCatalog], "externalCatalog", true).set(catalog, new DeferredDrop(shared))
        case _ =>
      }
    }

  /** The drop that belongs to the plan which this thread analyses. That of a statement which has failed is forgotten. */
  def take(): Option[() => Unit] = {
    val drop = pending.get
    pending.remove()
    drop.filter(_ => isWithin("createTable"))
  }

  private def isWithin(method: String): Boolean = new Throwable().getStackTrace.exists(isWriters(method))

  private def isWriters(method: String)(frame: StackTraceElement): Boolean =
    frame.getMethodName == method && frame.getClassName.matches("org\\.apache\\.spark\\.sql\\.(classic\\.)?DataFrameWriter")
}
