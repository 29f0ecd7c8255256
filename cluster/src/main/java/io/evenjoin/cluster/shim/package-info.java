/**
 * The classes that plug into Spark's master, driver and executors through its private API. No other package of this
 * module uses that API.
 */
package io.evenjoin.cluster.shim;
