/** The {@code report} command, which writes the HTML page about a committed join. */
package io.evenjoin.cli.report;
