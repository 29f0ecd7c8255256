/**
 * What a maker of rows and their writer agree on. Start at {@code BatchProducer}.
 */
package io.evenjoin.spark.execution.output;
