/** The harness, which drives evenjoin from outside and imports none of its code. Start at {@code Main}. */
package io.evenjoin.harness;
