package io.evenjoin.spark.shim

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.{ExternalCatalog, ExternalCatalogWithListener, SessionCatalog}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, SubqueryAlias}

/**
 * Holds back the drop by which `saveAsTable` begins an overwrite, so that [[SaveAsV1TableCommand]] can decide on it.
 * Spark has no extension point there. So this class stands between a session and its catalog, and passes every other call on.
 */
private final class DeferredDrop(shared: ExternalCatalogWithListener) extends ExternalCatalogWithListener(shared) {

  /** The tables that `saveAsTable` must not refuse to create, since a retry has left out their drop. */
  @volatile var isHidden: TableIdentifier => Boolean = Set.empty

  override def unwrapped: ExternalCatalog = shared.unwrapped

  override def tableExists(db: String, table: String): Boolean =
    shared.tableExists(db, table) && !(isAskedBySaveAsTable("tableExists") && isHidden(TableIdentifier(table, Some(db))))

  override def dropTable(db: String, table: String, ignoreIfNotExists: Boolean, purge: Boolean): Unit = {
    val drop = () => shared.dropTable(db, table, ignoreIfNotExists, purge)
    if (isAskedBySaveAsTable("dropTable")) DeferredDrop.pending.set(Some(drop)) else drop()
  }

  private def isAskedBySaveAsTable(method: String): Boolean =
    new Throwable().getStackTrace.drop(1).find(_.getMethodName != method).exists(DeferredDrop.isWriters("saveAsTable"))
}

private object DeferredDrop {
  private val pending: ThreadLocal[Option[() => Unit]] = ThreadLocal.withInitial[Option[() => Unit]](() => None)

  /** `saveAsTable` analyses a read of the old table just before it drops it. */
  def installIfNeeded(spark: SparkSession, analysed: LogicalPlan): Unit =
    if (analysed.isInstanceOf[SubqueryAlias] && isWithin("saveAsTable")) in(spark): Unit

  def in(spark: SparkSession): Option[DeferredDrop] = spark.sessionState.catalog.synchronized {
    Some(spark.sessionState.catalog.externalCatalog).collect {
      case installed: DeferredDrop => installed
      case shared: ExternalCatalogWithListener =>
        val own = new DeferredDrop(shared)
        FieldUtils.getDeclaredField(classOf[SessionCatalog], "externalCatalog", true).set(spark.sessionState.catalog, own)
        own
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
