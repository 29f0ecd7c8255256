/** What the Python package calls in the driver. */
package io.evenjoin.spark.notebook;
