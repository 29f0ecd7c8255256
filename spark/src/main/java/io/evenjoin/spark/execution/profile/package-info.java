/**
 * The stages that sample and count the keys before any row is routed. Start at {@code ProfiledInputs}.
 */
package io.evenjoin.spark.execution.profile;
