/**
 * What people read about a join: the table of its hot keys, and the HTML page that {@code ReportPage} makes of a
 * manifest.
 */
package io.evenjoin.spark.report;
