/**
 * What all commands share: messages, progress, the final line of JSON, usage errors and signals. Start at
 * {@code Console}.
 */
package io.evenjoin.cli.console;
