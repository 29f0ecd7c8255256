/**
 * Every use of Spark's private API by the drop-in jar and the command line. Scala compiles {@code private[spark]} to
 * public, so Java can call it; but Spark may change it in any release. Each class here says what the public API lacks.
 *
 * <p>{@code PrivateApiTest} holds that rule, and lists the few places that write to the state of Spark's scheduler or map output
 * tracker.
 */
package io.evenjoin.spark.shim;
