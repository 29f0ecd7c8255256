/**
 * Checks at start that the running Spark is one that this jar can work with. These classes use nothing of Spark or
 * Scala, since they must run on any.
 */
package io.evenjoin.spark.compatibility;
