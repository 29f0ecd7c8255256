package io.evenjoin.spark

import io.evenjoin.spark.compatibility.Compatibility
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.warmup.FirstSession
import java.util.concurrent.ConcurrentHashMap
import org.apache.spark.{SPARK_VERSION, SparkEnv}
import org.apache.spark.sql.SparkSessionExtensions
import org.slf4j.LoggerFactory

/**
 * The class to name in `spark.sql.extensions`. It must load on any Spark and any Java, so it touches none of our rules
 * until it has checked that they can run there.
 */
class EvenJoinExtensions extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = incompatibility match {
    case None => EvenJoinRules.inject(extensions)
    case Some(why) => Warnings.once(s"evenjoin is off, and Spark $SPARK_VERSION runs every query itself: $why.")
  }

  private def incompatibility: Option[String] =
    try {
      val allowsVendors = SparkEnv.get != null && SparkEnv.get.conf.getBoolean(Setting.ALLOW_VENDOR_SPARK.key, defaultValue = false)
      val ofVersion = Compatibility.ofVersion(SPARK_VERSION, allowsVendors)
      if (!ofVersion.isPresent) FirstSession.prepare(if (SparkEnv.get == null) "" else SparkEnv.get.conf.get("spark.master", ""))
      Option((if (ofVersion.isPresent) ofVersion else Compatibility.ofDropInJar).orElse(null))
    } catch {
      case _: UnsupportedClassVersionError => Some("it needs Java 17 or later")
      case failure @ (_: LinkageError | _: RuntimeException) => Some(s"the check of its classes failed with $failure")
    }
}

private object Warnings {
  private val logged = ConcurrentHashMap.newKeySet[String]()

  def once(warning: String): Unit = if (logged.add(warning)) LoggerFactory.getLogger(classOf[EvenJoinExtensions]).warn(warning)
}
