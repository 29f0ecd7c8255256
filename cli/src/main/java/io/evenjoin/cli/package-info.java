/**
 * The command line. It parses options, builds a DataFrame for the operator, and prints. Start at {@code Main}, which
 * lists the commands, and then {@code join.JoinCommand}.
 */
package io.evenjoin.cli;
