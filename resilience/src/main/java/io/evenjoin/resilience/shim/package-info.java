/** All of the plugin's use of Spark's private API. Only this package needs checking against a new version of Spark. */
package io.evenjoin.resilience.shim;
