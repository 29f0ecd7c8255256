/**
 * The {@code generate} command. The module {@code reference} holds the generator.
 */
package io.evenjoin.cli.generate;
