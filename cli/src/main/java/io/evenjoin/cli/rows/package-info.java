/** What the command line's own readers of CSV and ORC share. */
package io.evenjoin.cli.rows;
