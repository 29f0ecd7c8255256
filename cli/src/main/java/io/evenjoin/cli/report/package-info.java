/**
 * The {@code report} command, which turns a manifest into one HTML page. Start at {@code ReportPage}.
 */
package io.evenjoin.cli.report;
