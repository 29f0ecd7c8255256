/**
 * A cluster in the namespaces of one Linux machine, and the ways to make its machines fail. Start at {@code Testbed}.
 */
package io.evenjoin.harness.faults.testbed;
