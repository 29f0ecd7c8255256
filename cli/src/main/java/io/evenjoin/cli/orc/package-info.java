/** Reads the dates and timestamps of ORC files as their writers meant them. */
package io.evenjoin.cli.orc;
