/**
 * Every use of Spark's private API by the drop-in jar and the command line. Scala compiles {@code private[spark]} to
 * public, so Java can call it; but Spark may change it in any release. Each class here says what the public API lacks.
 *
 * <p>Nothing here writes to the state of Spark's scheduler or map output tracker. {@code PrivateApiTest} holds both
 * rules.
 */
package io.evenjoin.spark.shim;
