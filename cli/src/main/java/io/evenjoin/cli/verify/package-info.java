/**
 * The {@code verify} command. The module {@code reference} holds the verifier.
 */
package io.evenjoin.cli.verify;
