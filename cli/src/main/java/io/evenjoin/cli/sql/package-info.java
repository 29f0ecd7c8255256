/**
 * The {@code sql} command, which runs a read-only query with our extension.
 */
package io.evenjoin.cli.sql;
