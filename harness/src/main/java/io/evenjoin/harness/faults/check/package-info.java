/** Checks a history against each promise. Start at {@code Promise}. */
package io.evenjoin.harness.faults.check;
