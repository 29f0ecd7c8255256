/**
 * The {@code cluster} and {@code node} commands. They parse options and print; the module {@code cluster} does the
 * work.
 */
package io.evenjoin.cli.cluster;
