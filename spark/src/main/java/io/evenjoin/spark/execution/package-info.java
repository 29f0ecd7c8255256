/**
 * Runs core's join on Spark. {@code JoinRun} drives one join on the driver, through the packages under this one.
 *
 * <pre>
 *   side --> profile --> plan --+--> all rows ---+--> round --> task --> output
 *                               +--> keysfirst --+      ^                  |
 *                               +--> streamed ---+     wave              ledger --> the commit, and a later run
 * </pre>
 *
 * Every stage runs through the package {@code stage}, and every shuffle through {@code shuffle}.
 */
package io.evenjoin.spark.execution;
